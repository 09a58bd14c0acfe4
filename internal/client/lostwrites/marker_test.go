package lostwrites_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/lostwrites"
	"github.com/kivane/kivo/internal/volume"
)

func TestMarkIsRetriedWithoutCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errNoSession := errors.New("no session")
		var hasSession atomic.Bool
		marker := lostwrites.NewMarker(func(volume.InodeID, lostwrites.Update) error {
			if !hasSession.Load() {
				return errNoSession
			}
			return nil
		})
		defer marker.Close()
		marker.Add(10, lostwrites.Mark)
		require.ErrorIs(t, marker.Commit(t.Context(), 10, lostwrites.AnyMark), errNoSession)
		require.ErrorIs(t, marker.CommitAll(t.Context()), errNoSession)
		require.NoError(t, marker.Commit(t.Context(), 11, lostwrites.AnyMark))
		require.NotZero(t, marker.GetPending(10))

		hasSession.Store(true)
		time.Sleep(time.Second)
		require.Zero(t, marker.GetPending(10))
	})
}

func TestLossDuringAttemptNeedsAnotherAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attemptCount atomic.Int64
		marker := lostwrites.NewMarker(func(volume.InodeID, lostwrites.Update) error {
			attemptCount.Add(1)
			time.Sleep(time.Second)
			return nil
		})
		defer marker.Close()
		marker.Add(10, lostwrites.Mark)
		synctest.Wait()
		marker.Add(10, lostwrites.Mark)
		require.NoError(t, marker.Commit(t.Context(), 10, lostwrites.AnyMark))
		require.EqualValues(t, 2, attemptCount.Load())
	})
}
