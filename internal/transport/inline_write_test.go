package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/meshpb"
)

// freeWriter is the inlineWriter of a stream that always has space.
type freeWriter struct{}

func (freeWriter) beginInlineWrite() bool { return true }
func (freeWriter) endInlineWrite()        {}

// startInlineSender runs a sender that may flush inline. The channel receives the result of Run.
func startInlineSender(t *testing.T, limits SenderLimits, flush func([]int) error) (*Sender[int], <-chan error) {
	sender, result := newSizeSender(limits), make(chan error, 1)
	sender.AllowInline(context.WithValue(t.Context(), inlineWriterKey{}, freeWriter{}))
	go func() { result <- sender.Run(t.Context(), flush) }()
	synctest.Wait()
	return sender, result
}

func TestReleaseFlushesHeldItemsAsOneBatchAndLeavesLargeOnesToRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchLengths, unblock := make(chan int, 4), make(chan struct{})
		sender, _ := startInlineSender(t, SenderLimits{QueueSize: 1 << 20, BatchSize: 1 << 20}, func(batch []int) error {
			if batch[0] > maxInlineSize {
				<-unblock
			}
			batchLengths <- len(batch)
			return nil
		})
		sender.Hold()
		sender.Hold()
		require.NoError(t, errors.Join(sender.TrySend(100), sender.TrySend(100)))
		synctest.Wait()
		require.Empty(t, batchLengths)
		sender.Release()
		require.Len(t, batchLengths, 1, "Release must flush before it returns, although another hold remains")
		require.Equal(t, 2, <-batchLengths)
		sender.Release()

		require.NoError(t, sender.TrySendNow(maxInlineSize+1))
		time.Sleep(minSingleFlushInterval)
		require.NoError(t, sender.TrySendNow(100))
		close(unblock)
		synctest.Wait()
		require.Len(t, batchLengths, 2)
	})
}

func TestOnlySparseSingleItemsAreFlushedInline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flushCount atomic.Int64
		var unblock chan struct{}
		sender, _ := startInlineSender(t, SenderLimits{QueueSize: 1 << 20, BatchSize: 1 << 20}, func([]int) error {
			if flushCount.Add(1); unblock != nil {
				<-unblock // An inline flush would deadlock.
			}
			return nil
		})
		for count := range 3 {
			time.Sleep(minSingleFlushInterval)
			require.NoError(t, sender.TrySendNow(100))
			require.EqualValues(t, count+1, flushCount.Load())
		}
		unblock = make(chan struct{})
		for range 100 {
			require.NoError(t, sender.TrySendNow(100))
		}
		close(unblock)
		synctest.Wait()
		require.LessOrEqual(t, flushCount.Load(), int64(3+2))
	})
}

func TestFailedInlineFlushEndsRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		streamError, flushCount := errors.New("stream failed"), 0
		sender, result := startInlineSender(t, SenderLimits{QueueSize: 1000, BatchSize: 1000}, func([]int) error {
			flushCount++
			return streamError
		})
		require.NoError(t, sender.TrySendNow(100))
		require.ErrorIs(t, <-result, streamError)
		require.ErrorIs(t, sender.TrySendNow(100), ErrSenderClosed)
		require.Equal(t, 1, flushCount)
	})
}

func TestMinIntervalBatchesOnlyFrequentItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flushCount, itemCount atomic.Int64
		limits := SenderLimits{QueueSize: 1 << 20, BatchSize: 1 << 20, MinInterval: time.Millisecond}
		sender, _ := startInlineSender(t, limits, func(batch []int) error {
			flushCount.Add(1)
			itemCount.Add(int64(len(batch)))
			return nil
		})
		require.NoError(t, sender.TrySend(100))
		synctest.Wait()
		require.EqualValues(t, 1, itemCount.Load())
		for range 1000 {
			require.NoError(t, sender.TrySend(100))
			time.Sleep(100 * time.Microsecond)
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
		require.EqualValues(t, 1001, itemCount.Load())
		require.LessOrEqual(t, flushCount.Load(), int64(101+flushBurstCount))
	})
}

// This needs the kernel's TCP, whose buffers fill in the middle of a frame.
func TestReleaseNeverWaitsForAPeerThatStopsReading(t *testing.T) {
	t.Parallel()
	const paddingSize = 100_000
	const itemCount = 5 * socketBufferSize / paddingSize // The kernel doubles the buffer of each end.
	resume := make(chan struct{})
	stream := openLoopbackStream(t, func(server *Server, _ *Pool) {
		meshpb.RegisterMeshServer(server.Allow(pki.RoleNode), scriptedService{handle: func(stream meshpb.Mesh_LinkServer) error {
			<-resume
			return answerPings(stream)
		}})
	}, Dedicated{})
	sender := NewSender(SenderLimits{QueueSize: 1 << 30, BatchSize: maxInlineSize}, func(int) int { return paddingSize })
	padding := make([]byte, paddingSize)
	go sender.Run(t.Context(), func(batch []int) error { //nolint:errcheck // Recv reports a failure.
		return stream.Send(&meshpb.Batch{PingTime: int64(batch[0]), Padding: padding})
	})
	require.NoError(t, sender.TrySend(0))
	for sender.GetQueuedSize() > 0 {
		time.Sleep(time.Millisecond)
	}
	sender.AllowInline(stream.Context()) // Waits for the flush of Run, so that the next ones are inline.
	require.NotNil(t, sender.writer)
	for item := 1; item < itemCount; item++ {
		sender.Hold()
		require.NoError(t, sender.TrySend(item))
		sender.Release()
	}
	close(resume)
	for item := range itemCount {
		pong, err := stream.Recv()
		require.NoError(t, err)
		require.EqualValues(t, item+paddingSize, pong.PingTime)
	}
}
