package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

func newWaitingCall(attachment *Attachment, id uint64) waitingCall {
	return waitingCall{call: &call{Request: &metapb.Request{Id: id}, attachment: attachment}}
}

func TestAdmissionQueueDecidesByLoad(t *testing.T) {
	for name, test := range map[string]struct {
		queue    admissionQueue
		proposed load
		expected admissionDecision
	}{
		"empty log":           {admissionQueue{}, load{}, admitted},
		"too many proposals":  {admissionQueue{}, load{count: fullWindow.count}, queued},
		"too many bytes":      {admissionQueue{}, load{size: fullWindow.size}, queued},
		"throttled":           {admissionQueue{isThrottled: true}, load{count: throttledWindow.count}, queued},
		"another call waits":  {admissionQueue{waiting: load{count: 1}}, load{}, queued},
		"too many calls wait": {admissionQueue{waiting: load{count: maxWaitingLoad.count}}, load{}, shed},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, test.queue.add(newWaitingCall(&Attachment{}, 1), test.proposed))
		})
	}
}

func TestAdmissionQueueAlternatesBetweenClients(t *testing.T) {
	var queue admissionQueue
	first, second, detached := &Attachment{}, &Attachment{}, &Attachment{isDetached: true}
	for id, attachment := range []*Attachment{first, first, first, detached, second, second} {
		require.Equal(t, queued, queue.add(newWaitingCall(attachment, uint64(id)), fullWindow))
	}
	_, isFound := queue.takeNext(fullWindow)
	require.False(t, isFound)
	var ids []uint64
	for next, isFound := queue.takeNext(load{}); isFound; next, isFound = queue.takeNext(load{}) {
		ids = append(ids, next.Id)
	}
	require.Equal(t, []uint64{0, 4, 1, 5, 2}, ids)
	require.Zero(t, queue.waiting)
}
