package mount

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/internal/mount/content"
)

func TestShortFillIsAdmittedOnlyAtTheUpperBound(t *testing.T) {
	var order sizeOrder
	order.noteSize(500)
	assert.False(t, order.admitShortFill(100))
	assert.Empty(t, order.getPaddedBytes(600))
	assert.True(t, order.admitShortFill(500))
	assert.Empty(t, order.getPaddedBytes(500))
	assert.Equal(t, content.Range{Start: 500, End: content.WholeFile.End}, order.getPaddedBytes(501))
}

func TestPaddingLastsUntilTheLatestDropHasCompleted(t *testing.T) {
	var order sizeOrder
	order.addPadding(100)
	first := order.beginDrop()
	order.addPadding(200)
	second := order.beginDrop()
	order.addPadding(300)
	order.endDrop(first)
	assert.Equal(t, uint64(100), order.getPaddedBytes(400).Start)
	order.endDrop(second)
	assert.Equal(t, uint64(300), order.getPaddedBytes(400).Start)
}

func TestCheckLowersTheUpperBoundOnlyIfNothingCanRaiseTheSize(t *testing.T) {
	ignore := func(*sizeOrder) {}
	extend := func(order *sizeOrder) { order.noteExtension(&reply{}, content.Range{Start: 500, End: 600}) }
	for name, test := range map[string]struct {
		before, during          func(*sizeOrder)
		isConfirmed, isAdmitted bool
	}{
		"nothing":              {ignore, ignore, true, true},
		"smaller reply":        {ignore, func(order *sizeOrder) { order.noteSize(100) }, true, true},
		"larger reply":         {ignore, func(order *sizeOrder) { order.noteSize(101) }, false, false},
		"raise in progress":    {func(order *sizeOrder) { order.raiseCount++ }, ignore, false, false},
		"pending extension":    {extend, ignore, true, false},
		"extension ends later": {extend, func(order *sizeOrder) { order.extension = nil }, true, false},
	} {
		var order sizeOrder
		order.noteSize(500)
		test.before(&order)
		order.beginLowering(100)
		check := order.beginCheck(100)
		test.during(&order)
		assert.Equal(t, test.isConfirmed, order.confirmCheck(check), name)
		assert.Equal(t, test.isAdmitted, order.admitShortFill(100), name)
	}
}

func TestAnySizeMayBeExcessAfterLostAppends(t *testing.T) {
	var order sizeOrder
	order.noteSize(500)
	order.noteLostAppends()
	assert.Equal(t, content.Range{Start: 0, End: 501}, order.excessEnds)
}
