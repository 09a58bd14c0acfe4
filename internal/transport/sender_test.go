package transport

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// newSizeSender returns a sender whose items are their own size, overhead included.
func newSizeSender(limits SenderLimits) *Sender[int] {
	return NewSender(limits, func(size int) int { return size - itemOverhead })
}

func TestSenderBoundsQueueAndBatches(t *testing.T) {
	sender := newSizeSender(SenderLimits{QueueSize: 1000, BatchSize: 300})
	for _, size := range []int{100, 200, 101, 400, 199} {
		require.NoError(t, sender.TrySend(size))
	}
	require.ErrorIs(t, sender.TrySend(50), ErrQueueFull)
	sender.Close()
	require.ErrorIs(t, sender.TrySend(50), ErrSenderClosed)

	var batches [][]int
	require.NoError(t, sender.Run(t.Context(), func(batch []int) error {
		batches = append(batches, slices.Clone(batch))
		return nil
	}))
	require.Equal(t, [][]int{{100, 200}, {101}, {400}, {199}}, batches)
}

func TestSendWaitsForSpaceAndEndsWithTheStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := newSizeSender(SenderLimits{QueueSize: 100, BatchSize: 100})
		results := make(chan error, 3)
		for range cap(results) {
			go func() { results <- sender.Send(t.Context(), 500) }()
		}
		synctest.Wait()
		require.Len(t, results, 1, "only the empty queue accepts an oversized item")

		streamError := errors.New("stream failed")
		require.ErrorIs(t, sender.Run(t.Context(), func([]int) error {
			synctest.Wait()
			return streamError
		}), streamError)
		require.NoError(t, <-results)
		require.NoError(t, <-results)
		require.ErrorIs(t, <-results, ErrSenderClosed)
	})
}
