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
		marker := lostwrites.NewMarker(func(volume.InodeID, uint64) error {
			if !hasSession.Load() {
				return errNoSession
			}
			return nil
		})
		defer marker.Close()
		marker.Add(10, 5)
		require.ErrorIs(t, marker.Commit(t.Context(), 10), errNoSession)
		require.ErrorIs(t, marker.CommitAll(t.Context()), errNoSession)
		require.NoError(t, marker.Commit(t.Context(), 11))
		require.True(t, marker.IsPending(10))

		hasSession.Store(true)
		time.Sleep(time.Second)
		require.False(t, marker.IsPending(10))
	})
}

func TestLossDuringAttemptNeedsAnotherAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tokens []uint64
		marker := lostwrites.NewMarker(func(_ volume.InodeID, token uint64) error {
			tokens = append(tokens, token)
			time.Sleep(time.Second)
			return nil
		})
		defer marker.Close()
		marker.Add(10, 5)
		synctest.Wait()
		marker.Add(10, 9)
		marker.Add(10, 7)
		require.NoError(t, marker.Commit(t.Context(), 10))
		require.Equal(t, []uint64{5, 9}, tokens)
	})
}

func TestLossAfterCloseStaysPending(t *testing.T) {
	marker := lostwrites.NewMarker(func(volume.InodeID, uint64) error { return nil })
	marker.Close()
	marker.Add(10, 5)
	require.True(t, marker.IsPending(10))
	require.Error(t, marker.Commit(t.Context(), 10))
}
