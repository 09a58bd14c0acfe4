package fusedev

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestTimer(t *testing.T, period time.Duration) *ExpiryTimer {
	timer, err := NewExpiryTimer(period)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, timer.close()) })
	return timer
}

func TestExpiryFlagIsClearDuringItsPeriod(t *testing.T) {
	flag, err := newTestTimer(t, time.Hour).acquireFlag()
	require.NoError(t, err)
	assert.False(t, flag.isSet())
}

func TestExpiryFlagStaysSetUntilItIsReleased(t *testing.T) {
	timer := newTestTimer(t, time.Microsecond)
	acquireAndExpire := func() expiryFlag {
		flag, err := timer.acquireFlag()
		require.NoError(t, err)
		require.Eventually(t, flag.isSet, time.Minute, 50*time.Microsecond)
		return flag
	}
	held := acquireAndExpire()
	for range len(timer.events) - 1 {
		acquireAndExpire().release()
	}
	_, err := timer.acquireFlag()
	require.ErrorIs(t, err, errExpiryFlagInUse)
	assert.True(t, held.isSet())

	held.release()
	timer.period = time.Hour
	reused, err := timer.acquireFlag()
	require.NoError(t, err)
	assert.Same(t, held.word, reused.word)
	assert.False(t, reused.isSet())
}
