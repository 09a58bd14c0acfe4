package watchfeed

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const testFile = volume.RootInode + 1

// answerPoll answers the feed's only request.
func answerPoll(t *testing.T, feed *Feed, arrivalIndex uint64, page *metapb.ChangePage) {
	t.Helper()
	requests := feed.TakeRequests()
	require.Len(t, requests, 1)
	feed.HandleResponse(requests[0], &metapb.Response{Index: arrivalIndex, ChangePage: page})
}

func newPage(end *metapb.WatchPosition, changes ...*metapb.DirectoryChange) *metapb.ChangePage {
	return &metapb.ChangePage{End: end, Changes: changes}
}

func setListing(t *testing.T, feed *Feed, name string) {
	t.Helper()
	require.True(t, feed.NeedsListing())
	require.NoError(t, feed.SetListing(func(addFile func(string, volume.InodeID) error) error { return addFile(name, testFile) }))
}

func TestSaveHasTheNameOfItsTimeAlthoughTheRenameIsOnALaterPage(t *testing.T) {
	feed, err := New(volume.RootInode, "", 1)
	require.NoError(t, err)
	answerPoll(t, feed, 1, newPage(&metapb.WatchPosition{Index: 1}))
	setListing(t, feed, "new")
	save := &metapb.DirectoryChange{
		Kind: metapb.ChangeKind_CHANGE_KIND_SAVED, Inode: uint64(testFile), Type: syscall.S_IFREG, Position: &metapb.WatchPosition{Index: 2, ChangeCount: 1},
	}
	rename := &metapb.DirectoryChange{
		Kind: metapb.ChangeKind_CHANGE_KIND_RENAMED, Name: []byte("new"), OldName: []byte("old"), Inode: uint64(testFile), Type: syscall.S_IFREG,
		Position: &metapb.WatchPosition{Index: 2, ChangeCount: 2},
	}
	answerPoll(t, feed, 2, newPage(save.Position, save))
	require.False(t, feed.IsRunning())
	answerPoll(t, feed, 9, newPage(&metapb.WatchPosition{Index: 2}, rename))
	require.Empty(t, feed.TakeRequests(), "a feed with unread events polls nothing")
	for _, expected := range []string{"old", "new"} {
		event, isPresent := feed.TakeEvent()
		require.True(t, isPresent)
		require.Equal(t, expected, event.Name)
	}
}

func TestStartFailsIfTheChangeLogKeepsOverflowing(t *testing.T) {
	feed, err := New(volume.RootInode, "", 1)
	require.NoError(t, err)
	for range maxStartCount {
		require.Nil(t, feed.GetFailure())
		answerPoll(t, feed, 1, newPage(&metapb.WatchPosition{Index: 1}))
		setListing(t, feed, "file")
		answerPoll(t, feed, 1, &metapb.ChangePage{IsGap: true})
	}
	require.Equal(t, syscall.EOVERFLOW, feed.GetFailure().Errno)
	require.Empty(t, feed.TakeRequests())
}

// FuzzCursor gives the checksum to arbitrary messages, so that they reach the feed.
func FuzzCursor(f *testing.F) {
	valid, err := (&metapb.WatchCursor{Directory: 1, Shards: []uint32{0, 3}, Positions: []*metapb.WatchPosition{{Index: 1}, {}}}).MarshalVT()
	require.NoError(f, err)
	f.Add(valid)
	f.Add(valid[:len(valid)-2])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		const shardCount = 4
		text, cursor := string(encoded), &metapb.WatchCursor{}
		if cursor.UnmarshalVT(encoded) == nil {
			text = encodeCursor(cursor)
		}
		feed, err := New(volume.RootInode, text, shardCount)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidCursor)
			return
		}
		require.Equal(t, text, feed.GetCursor())
		for _, current := range feed.sources {
			require.Less(t, int(current.shard), shardCount)
		}
	})
}
