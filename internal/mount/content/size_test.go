package content

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestShortFillIsAdmittedOnlyAtTheUpperBound(t *testing.T) {
	var inode Inode
	state := &inode.size
	state.noteSize(500)
	assert.False(t, inode.AdmitShortFill(100))
	assert.Empty(t, state.getPaddedBytes(600))
	assert.True(t, inode.AdmitShortFill(500))
	assert.Empty(t, state.getPaddedBytes(500))
	assert.Equal(t, Range{500, WholeFile.End}, state.getPaddedBytes(501))
}

func TestPaddingLastsUntilTheLatestDropHasCompleted(t *testing.T) {
	var inode Inode
	state := &inode.size
	state.addPadding(100)
	first := state.beginDrop()
	state.addPadding(200)
	second := state.beginDrop()
	state.addPadding(300)
	state.endDrop(first)
	assert.Equal(t, uint64(100), state.getPaddedBytes(400).Start)
	state.endDrop(second)
	assert.Equal(t, uint64(300), state.getPaddedBytes(400).Start)
}

func TestCheckLowersTheUpperBoundOnlyIfNothingCanRaiseTheSize(t *testing.T) {
	ignore := func(*sizeState) {}
	extend := func(state *sizeState) { state.noteExtension(Range{500, 600}, 0) }
	for name, test := range map[string]struct {
		before, during          func(*sizeState)
		isConfirmed, isAdmitted bool
	}{
		"nothing":              {ignore, ignore, true, true},
		"smaller reply":        {ignore, func(state *sizeState) { state.noteSize(100) }, true, true},
		"larger reply":         {ignore, func(state *sizeState) { state.noteSize(101) }, false, false},
		"raise in progress":    {func(state *sizeState) { state.raiseCount++ }, ignore, false, false},
		"pending extension":    {extend, ignore, true, false},
		"extension ends later": {extend, func(state *sizeState) { state.extension = nil }, true, false},
	} {
		var inode Inode
		state := &inode.size
		state.noteSize(500)
		test.before(state)
		state.beginLowering(100)
		check := inode.BeginSizeCheck(100)
		test.during(state)
		assert.Equal(t, test.isConfirmed, inode.ConfirmSizeCheck(check), name)
		assert.Equal(t, test.isAdmitted, inode.AdmitShortFill(100), name)
	}
}

func TestAnySizeMayBeExcessAfterLostAppends(t *testing.T) {
	var inode Inode
	state := &inode.size
	state.noteSize(500)
	state.noteLostAppends()
	assert.Equal(t, Range{0, 501}, state.excessEnds)
}
