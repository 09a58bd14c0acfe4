package metacache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverlappingScansOfAChangingDirectoryYieldABase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(1 << 20)
		storePage := func(index uint64, afterName, name string) {
			page := ListingPage{ContentVersion: index, Index: index, AfterName: afterName, Entries: []ListingEntry{{Name: name}}, IsEnd: afterName != ""}
			cache.StoreListingPage(testInode, page)
		}
		storePage(1, "", "a")
		storePage(2, "", "b")
		storePage(3, "a", "y")
		storePage(4, "", "c")
		storePage(5, "b", "z")
		require.Equal(t, ListingBase{Index: 1, IsRepeated: true, entries: []ListingEntry{{Name: "a"}, {Name: "y"}}}, cache.GetListingBase(testInode, false))

		time.Sleep(collectionTimeout)
		storePage(6, "", "d")
		storePage(7, "d", "z")
		require.EqualValues(t, 6, cache.GetListingBase(testInode, false).Index)
	})
}
