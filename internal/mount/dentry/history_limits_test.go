package dentry

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
)

const expiryDelay = 3 * time.Second

var otherName = client.Name{Directory: testName.Directory, Name: "other"}

// scanFiles adds more records than the limit, and evicts when their timeouts have ended.
func scanFiles(history *NameHistory, isInUse func(client.Inode) bool) {
	for index := range client.Inode(4 * testMaxCount) {
		history.AddName(client.Name{Directory: 1, Name: fmt.Sprint(index)}, &client.Entry{Attributes: client.Attributes{Inode: 100 + index}}, time.Second)
	}
	time.Sleep(expiryDelay)
	history.EvictUnused(isInUse)
}

func isTestDirectory(inode client.Inode) bool { return inode == testName.Directory }

func runProbes(history *NameHistory) {
	for _, directory := range history.TakeDueProbes(time.Now()) {
		history.NoteProbe(directory, time.Now())
	}
}

func TestEvictionKeepsNodesInUseAndNamesWithTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := NewNameHistory(newHistoryTable(t), testOptions)
		history.AddName(testName, newTestEntry(), time.Second)
		for range 3 {
			scanFiles(history, func(inode client.Inode) bool { return inode == testInode })
			assert.Equal(t, testInode, history.GetInode(testName))
			assert.LessOrEqual(t, history.byInode.Len(), testMaxCount+1)
		}
		history.options.MaxNodeCount = 0
		history.AddName(testName, newTestEntry(), time.Second)
		history.EvictUnused(isTestDirectory)
		assert.Equal(t, testInode, history.GetInode(testName))
	})
}

func TestLostSourceConflictsUntilTheDirectoryLockIsFree(t *testing.T) {
	for name, loseSource := range map[string]func(*NameHistory) *NameHistory{
		"eviction": func(history *NameHistory) *NameHistory {
			scanFiles(history, isTestDirectory)
			return history
		},
		"restart": func(history *NameHistory) *NameHistory { return NewNameHistory(history.slots.shared, testOptions) },
		"many names": func(history *NameHistory) *NameHistory {
			for index := range testOptions.MaxNameCount {
				history.AddCreatedName(client.Name{Directory: 1, Name: fmt.Sprint(index)}, testInode)
			}
			return history
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				history, entry := NewNameHistory(newHistoryTable(t), testOptions), newTestEntry()
				history.AddName(testName, entry, time.Second)
				// The kernel can still take the source from its cache.
				time.Sleep(time.Millisecond)
				history.NoteMutation(testName.Directory)
				history = loseSource(history)
				require.Zero(t, history.GetInode(testName))
				history.AddName(otherName, entry, 0)
				time.Sleep(expiryDelay)
				assert.True(t, hasConflict(history, otherName, entry))
				runProbes(history)
				assert.False(t, hasConflict(history, otherName, entry))
			})
		})
	}
}

func TestEvictionSettlesTheNameOfARenamedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history, entry := NewNameHistory(newHistoryTable(t), testOptions), newTestEntry()
		history.AddName(testName, entry, time.Second)
		history.AddName(otherName, entry, time.Second)
		scanFiles(history, isTestDirectory)
		runProbes(history)
		scanFiles(history, func(client.Inode) bool { return false })
		require.False(t, history.byInode.Contains(testInode))
		assert.False(t, hasConflict(history, otherName, entry))
	})
}

func TestNextDaemonProbesTheDirectoriesOfLinksForHiddenCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := testOptions
		options.HasHiddenCallers = true
		history, entry := NewNameHistory(newHistoryTable(t), options), newTestEntry()
		history.AddName(testName, entry, time.Second)
		history.AddName(otherName, entry, time.Second)
		history = NewNameHistory(history.slots.shared, options)
		time.Sleep(time.Second)
		runProbes(history)
		assert.True(t, hasConflict(history, testName, entry), "a timeout of the previous daemon may not have ended")
		time.Sleep(expiryDelay)
		runProbes(history)
		assert.False(t, hasConflict(history, testName, entry))
	})
}

func TestTreeEvictsNoDirectoryInUseAndNoAncestor(t *testing.T) {
	const root, parent, used = client.Inode(1), client.Inode(2), client.Inode(3)
	tree := NewTree(newHistoryTable(t), testMaxCount, MoveTimeouts{})
	tree.ClaimPosition(parent, client.Name{Directory: root, Name: "parent"})
	tree.ClaimPosition(used, client.Name{Directory: parent, Name: "used"})
	for directory := client.Inode(100); directory < 140; directory += 2 {
		tree.ClaimPosition(directory, client.Name{Directory: root, Name: fmt.Sprint(directory)})
		tree.ClaimPosition(directory+1, client.Name{Directory: directory, Name: "child"})
	}
	require.True(t, tree.IsOverLimit())
	tree.EvictUnused(func(directory client.Inode, _ time.Time) bool { return directory == used })
	assert.False(t, tree.IsOverLimit())
	assert.Equal(t, "./parent/used", tree.GetPath(used, root))
	assert.Equal(t, "./138/child", tree.GetPath(139, root))
}
