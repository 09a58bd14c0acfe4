package fusedev

import (
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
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

func TestClearTimeoutsOfListing(t *testing.T) {
	body := make([]byte, 4096)
	list := fuse.NewDirEntryList(body, 0)
	var entries []*fuse.EntryOut
	for _, name := range []string{"a", "12345678", "123456789"} {
		entry := list.AddDirLookupEntry(fuse.DirEntry{Name: name})
		*entry = fuse.EntryOut{NodeId: 7, EntryValid: 1, AttrValid: 1, EntryValidNsec: 1, AttrValidNsec: 1}
		entries = append(entries, entry)
	}
	end := list.AddDirLookupEntry(fuse.DirEntry{Name: "end"})
	ClearTimeouts(OpcodeReadDirPlus, body[:uintptr(unsafe.Pointer(end))-uintptr(unsafe.Pointer(&body[0]))])
	for _, entry := range entries {
		assert.Equal(t, fuse.EntryOut{NodeId: 7}, *entry)
	}
}
