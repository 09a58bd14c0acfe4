package content

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWriteBackSkipsSupersededBytesUntilTheNextFill(t *testing.T) {
	var validity pageValidity
	page := Range{0, 4096}
	validity.markSuperseded(page)
	_, isLeased := validity.selectWriteBack(page)
	assert.False(t, isLeased, "the page was never filled")

	validity.markCurrent(page)
	validity.markSuperseded(Range{0, 10})
	validity.markSuperseded(Range{100, 200})
	parts, _ := validity.selectWriteBack(page)
	assert.Equal(t, []Range{{Start: 10, End: 100}, {Start: 200, End: 4096}}, parts)
	_, isLeased = validity.selectWriteBack(Range{0, 8192})
	assert.False(t, isLeased)

	validity.markCurrent(page)
	parts, _ = validity.selectWriteBack(page)
	assert.Equal(t, []Range{page}, parts)
}

func TestCompactionKeepsSupersededBytes(t *testing.T) {
	var validity pageValidity
	for index := range uint64(maxValidityRangeCount) {
		validity.markCurrent(NewRange(index*8192, 4096))
	}
	validity.markSuperseded(Range{10, 20})
	require.True(t, validity.compact())
	assert.Len(t, validity.states, 3)
	parts, _ := validity.selectWriteBack(Range{0, 4096})
	assert.Equal(t, []Range{{Start: 0, End: 10}, {Start: 20, End: 4096}}, parts)

	for index := range uint64(maxValidityRangeCount) {
		validity.markSuperseded(NewRange(index*8192, 1))
	}
	assert.False(t, validity.compact())
}
