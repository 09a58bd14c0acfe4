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
	feed.AddListingPage([]*metapb.DirectoryEntry{{Name: []byte(name), Inode: uint64(testFile), Type: syscall.S_IFREG}}, true)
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

func TestOverflowsDuringStartYieldOneGap(t *testing.T) {
	feed, err := New(volume.RootInode, encodeCursor(&metapb.WatchCursor{Directory: 1, Shards: []uint32{0}, Positions: []*metapb.WatchPosition{{Index: 1}}}), 1)
	require.NoError(t, err)
	for range 100 {
		setListing(t, feed, "file")
		answerPoll(t, feed, 2, &metapb.ChangePage{IsGap: true})
		answerPoll(t, feed, 2, newPage(&metapb.WatchPosition{Index: 2}))
	}
	setListing(t, feed, "file")
	answerPoll(t, feed, 2, newPage(&metapb.WatchPosition{Index: 2}))
	event, isPresent := feed.TakeEvent()
	require.True(t, isPresent)
	require.Equal(t, metapb.ChangeKind_CHANGE_KIND_UNSPECIFIED, event.Kind)
	_, isPresent = feed.TakeEvent()
	require.False(t, isPresent)
}

func TestPositionAdvancesDuringListing(t *testing.T) {
	feed, err := New(volume.RootInode, "", 1)
	require.NoError(t, err)
	answerPoll(t, feed, 1, newPage(&metapb.WatchPosition{Index: 1}))
	require.Empty(t, feed.TakeRequests(), "a listing of one page needs no further poll")
	feed.AddListingPage(nil, false)
	answerPoll(t, feed, 5, newPage(&metapb.WatchPosition{Index: 5}))
	require.Empty(t, feed.TakeRequests())

	feed.AddListingPage(nil, false)
	early := feed.TakeRequests()
	require.Len(t, early, 1)
	require.EqualValues(t, 5, early[0].GetWatchDirectory().After.Index)
	setListing(t, feed, "file")
	feed.HandleResponse(early[0], &metapb.Response{Index: 6, ChangePage: newPage(&metapb.WatchPosition{Index: 6})})
	require.False(t, feed.IsRunning(), "that poll may precede the last page")
	answerPoll(t, feed, 7, newPage(&metapb.WatchPosition{Index: 7}))
	require.True(t, feed.IsRunning())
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
