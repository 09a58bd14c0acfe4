package mount

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/fusedev"
)

func TestSynchronousFillsKeepTheirBackgroundSlots(t *testing.T) {
	const hiddenThread, waitingThread, sleepingThread, runningThread = 0, 1, 2, 3
	isWaitingForReply := func(threadID uint32) (isWaiting, isKnown bool) {
		return threadID == waitingThread, threadID == waitingThread || threadID == sleepingThread
	}
	newCall := func(opcode, threadID, pageCount uint32) *interruptibleCall {
		call := &interruptibleCall{ctx: context.Background(), opcode: opcode, threadID: threadID, fillSize: pageCount * uint32(content.PageSize)}
		call.isWriteBack = opcode == fusedev.OpcodeWrite
		newBackgroundQueue().startCall(call)
		return call
	}
	newFills := func(threadID uint32, count int) (calls []*interruptibleCall) {
		for range count {
			calls = append(calls, newCall(fusedev.OpcodeRead, threadID, 1))
		}
		return calls
	}
	for name, test := range map[string]struct {
		calls []*interruptibleCall
		// The freed calls and the ambiguous one are expected to be the oldest.
		freedCount  int
		isAmbiguous bool
	}{
		"page fault":               {calls: newFills(waitingThread, 1)},
		"direct read":              {calls: []*interruptibleCall{newCall(fusedev.OpcodeRead, sleepingThread, 0)}},
		"write-back":               {calls: []*interruptibleCall{newCall(fusedev.OpcodeWrite, hiddenThread, 0)}},
		"release":                  {calls: []*interruptibleCall{newCall(fusedev.OpcodeRelease, hiddenThread, 0)}, freedCount: 1},
		"several pages":            {calls: []*interruptibleCall{newCall(fusedev.OpcodeRead, hiddenThread, 2)}, freedCount: 1},
		"thread sleeps elsewhere":  {calls: newFills(sleepingThread, 1), freedCount: 1},
		"prefetches and a fault":   {calls: newFills(waitingThread, 5), freedCount: 3},
		"more than the count":      {calls: newFills(runningThread, 20), freedCount: 4},
		"one prefetch and a fault": {calls: newFills(waitingThread, 2), isAmbiguous: true},
		"hidden threads":           {calls: newFills(hiddenThread, 5), isAmbiguous: true},
	} {
		freed, ambiguous := selectBackgroundCalls(slices.Clone(test.calls), 4, isWaitingForReply)
		assert.True(t, slices.Equal(test.calls[:test.freedCount], freed), name)
		if test.isAmbiguous {
			assert.Same(t, test.calls[0], ambiguous, name)
		} else {
			assert.Nil(t, ambiguous, name)
		}
	}
}
