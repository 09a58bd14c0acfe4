package driver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/kv"
)

// stalledStore delays each point read by maxReadDuration.
type stalledStore struct{ kv.Reader }

func (stalledStore) Get([]byte) ([]byte, bool) {
	time.Sleep(maxReadDuration)
	return nil, false
}

func TestTwoStalledReadsDoNotMakeAStoreSlow(t *testing.T) {
	store := timedStore{stalledStore{}, &preloadState{}}
	store.Get(nil)
	store.Get(nil)
	require.False(t, store.state.isStoreSlow())
	store.Get(nil)
	require.True(t, store.state.isStoreSlow())
}
