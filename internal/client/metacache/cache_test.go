package metacache

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const testInode = 7

type fakeLease struct {
	remaining time.Duration
	isVoid    bool
}

func (lease *fakeLease) Remaining() time.Duration { return lease.remaining }
func (lease *fakeLease) IsVoid() bool             { return lease.isVoid }

func newFileResponse(version uint64, isLeased bool) *metapb.Response {
	return &metapb.Response{Index: version, Inodes: []*metapb.InodeState{{
		Attributes: &metapb.Attributes{Inode: testInode, Mode: syscall.S_IFREG, Size: 300, Version: version, LinkCount: 1},
		IsLeased:   isLeased,
	}}}
}

func newDirectoryResponse(contentVersion uint64, isListingLeased bool) *metapb.Response {
	return &metapb.Response{Index: contentVersion, Inodes: []*metapb.InodeState{{
		Attributes: &metapb.Attributes{Inode: testInode, Mode: syscall.S_IFDIR, Version: 1, ContentVersion: contentVersion},
		IsLeased:   true, IsListingLeased: isListingLeased,
	}}}
}

func newNameResponse(name string, inode, index uint64) *metapb.Response {
	return &metapb.Response{Index: index, Names: []*metapb.NameState{{
		Directory: testInode, Entry: &metapb.DirectoryEntry{Name: []byte(name), Inode: inode}, IsLeased: true,
	}}}
}

func getInode(t *testing.T, cache *Cache) InodeView {
	t.Helper()
	view, isCached := cache.GetInode(testInode)
	require.True(t, isCached)
	return view
}

func TestUnleasedFactServesOnlyEarlierCalls(t *testing.T) {
	cache := New(1 << 20)
	earlier := cache.NextTick()
	stamp := cache.NewStamp()
	later := cache.NextTick()
	cache.Install(newFileResponse(1, false), stamp, &fakeLease{remaining: time.Second})
	require.True(t, getInode(t, cache).IsTrueAfter(earlier))
	require.False(t, getInode(t, cache).IsTrueAfter(later))
}

func TestOlderFactNeverReplacesNewer(t *testing.T) {
	cache, lease := New(1<<20), &fakeLease{remaining: time.Second}
	cache.Install(newFileResponse(5, false), cache.NewStamp(), lease)
	cache.Install(newFileResponse(4, true), cache.NewStamp(), lease)
	require.EqualValues(t, 5, getInode(t, cache).Attributes.GetVersion())
	require.False(t, getInode(t, cache).IsLeased())

	cache.Install(newNameResponse("a", 9, 5), cache.NewStamp(), lease)
	cache.Install(newNameResponse("a", 0, 4), cache.NewStamp(), lease)
	view, _ := cache.GetName(volume.NameKey(testInode, "a"))
	require.EqualValues(t, 9, view.Inode)
}

func TestRecallKeepsPreviousVersionUntilAcknowledged(t *testing.T) {
	cache, keys := New(1<<20), []volume.Key{volume.InodeKey(testInode)}
	start := cache.NextTick()
	cache.Install(newFileResponse(1, true), cache.NewStamp(), &fakeLease{remaining: time.Second})
	cache.BeginRecall(keys)
	require.False(t, getInode(t, cache).IsTrueAfter(start))
	require.True(t, getInode(t, cache).IsRecalled)
	cache.EndRecall(keys)
	require.False(t, getInode(t, cache).IsRecalled)
}

func TestAcknowledgementEndsPreviousVersionDuringALaterRecall(t *testing.T) {
	cache, keys := New(1<<20), []volume.Key{volume.InodeKey(testInode)}
	cache.Install(newFileResponse(1, true), cache.NewStamp(), &fakeLease{remaining: time.Second})
	cache.BeginRecall(keys)
	// The watch of the first recall has taken a lease without installing a snapshot.
	cache.BeginRecall(keys)
	cache.EndRecall(keys)
	require.False(t, getInode(t, cache).IsRecalled)
}

func TestWindowsOfOneVersionAccumulate(t *testing.T) {
	cache := New(1 << 20)
	installWindow := func(version, start uint64) {
		response := newFileResponse(version, false)
		response.Inodes[0].ExtentsStart, response.Inodes[0].ExtentsEnd = start, start+100
		cache.Install(response, cache.NewStamp(), nil)
	}
	isKnown := func(offset uint64) bool {
		_, isKnown := getInode(t, cache).FindWindow(offset)
		return isKnown
	}
	installWindow(1, 0)
	installWindow(1, 200)
	require.Equal(t, []bool{true, false, true}, []bool{isKnown(0), isKnown(100), isKnown(200)})
	installWindow(2, 100)
	require.Equal(t, []bool{false, true, false}, []bool{isKnown(0), isKnown(100), isKnown(200)})
}

func TestDirectoryTimesNeedTheListingLease(t *testing.T) {
	cache, lease := New(1<<20), &fakeLease{remaining: time.Hour}
	cache.Install(newDirectoryResponse(1, false), cache.NewStamp(), lease)
	require.True(t, getInode(t, cache).LacksTimes())
	cache.Install(newDirectoryResponse(1, true), cache.NewStamp(), lease)
	require.False(t, getInode(t, cache).LacksTimes())
	cache.BeginRecall([]volume.Key{volume.ListingKey(testInode)})
	require.True(t, getInode(t, cache).LacksTimes())
	require.True(t, getInode(t, cache).IsLeased())
}

func TestListingNeedsLeaseOfItsVersion(t *testing.T) {
	cache, lease := New(1<<20), &fakeLease{remaining: time.Second}
	isCached := func() bool {
		_, isCached := cache.GetListing(testInode, false)
		return isCached
	}
	cache.Install(newDirectoryResponse(3, true), cache.NewStamp(), lease)
	cache.StoreListingPage(testInode, ListingPage{ContentVersion: 3, Entries: []ListingEntry{{Name: "a"}}, IsEnd: true})
	require.True(t, isCached())
	cache.BeginRecall([]volume.Key{volume.ListingKey(testInode)})
	require.False(t, isCached())
	cache.Install(newDirectoryResponse(3, true), cache.NewStamp(), lease)
	require.True(t, isCached())
	cache.Install(newDirectoryResponse(4, true), cache.NewStamp(), lease)
	require.False(t, isCached())
}

func TestRevalidationRenewsOnlyConfirmedFacts(t *testing.T) {
	cache, oldLease := New(1<<20), &fakeLease{isVoid: true}
	for _, name := range []string{"confirmed", "changed", "recalled"} {
		cache.Install(newNameResponse(name, 9, 1), cache.NewStamp(), oldLease)
	}
	cache.Install(newDirectoryResponse(3, true), cache.NewStamp(), oldLease)
	cache.StoreListingPage(testInode, ListingPage{ContentVersion: 3, IsEnd: true})
	require.Empty(t, cache.BuildRevalidation(1, 10).GetNames())
	request := cache.BuildRevalidation(0, 10)
	require.Len(t, request.GetNames(), 3)

	response := &metapb.Response{}
	for _, fact := range request.GetNames() {
		response.IsRevalidated = append(response.IsRevalidated, string(fact.GetEntry().GetName()) != "changed")
	}
	response.IsRevalidated = append(response.IsRevalidated, true)
	cache.BeginRecall([]volume.Key{volume.NameKey(testInode, "recalled")})
	cache.InstallRevalidation(request, response, cache.NewStamp(), &fakeLease{remaining: time.Second})

	for name, expected := range map[string]bool{"confirmed": true, "changed": false, "recalled": false} {
		view, _ := cache.GetName(volume.NameKey(testInode, name))
		require.Equal(t, expected, view.IsLeased(), name)
		require.False(t, view.NeedsRevalidation, name)
	}
	_, isCached := cache.GetListing(testInode, false)
	require.True(t, isCached)
}

func TestSizeStaysWithinCapacity(t *testing.T) {
	const capacity = 64 << 10
	cache := New(capacity)
	for index := range 2000 {
		cache.Install(newNameResponse(fmt.Sprint(index%1000), 9, 1), cache.NewStamp(), nil)
		cache.Install(newNameResponse("hot", 9, 1), cache.NewStamp(), nil)
		require.LessOrEqual(t, cache.Size(), int64(capacity))
	}
	for _, key := range cache.entries.Keys() {
		cache.Remove(key)
	}
	require.Zero(t, cache.Size())
}

func TestDirectoryStopsBeingBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, lease := New(1<<20), &fakeLease{remaining: time.Hour}
		response := newDirectoryResponse(1, true)
		response.Inodes[0].IsBusy = true
		cache.Install(response, cache.NewStamp(), lease)
		cache.Install(newNameResponse("a", 9, 1), cache.NewStamp(), lease)
		view, _ := cache.GetName(volume.NameKey(testInode, "a"))
		require.True(t, view.IsDirectoryBusy)
		time.Sleep(busyDuration)
		view, _ = cache.GetName(volume.NameKey(testInode, "a"))
		require.False(t, view.IsDirectoryBusy)
	})
}
