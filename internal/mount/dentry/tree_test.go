package dentry

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
)

func TestChangeCountShowsMoveThatWasUndone(t *testing.T) {
	tree := NewTree(newHistoryTable(t), testMaxCount, MoveTimeouts{})
	tree.ClaimPosition(testInode, testName)
	tree.ClaimPosition(testInode, testName)
	assert.Zero(t, tree.GetChangeCount(testInode))

	tree.ClaimPosition(testInode, client.Name{Directory: testName.Directory, Name: "other"})
	tree.ClaimPosition(testInode, testName)
	assert.EqualValues(t, 2, tree.GetChangeCount(testInode))
}

func TestGroupByParentFindsDirectoriesByNameAndByInode(t *testing.T) {
	const otherInode, unknownInode, otherParent = testInode + 1, testInode + 2, testInode + 3
	tree, startTime := NewTree(newHistoryTable(t), testMaxCount, MoveTimeouts{}), time.Now()
	tree.ClaimPosition(testInode, testName)
	tree.ClaimPosition(otherInode, client.Name{Directory: otherParent, Name: "other"})
	names, inodes := []client.Name{testName}, []client.Inode{otherInode, unknownInode}

	isRecent := func(_ client.Inode, replyTime time.Time) bool { return !replyTime.Before(startTime) }
	expected := map[client.Inode][]client.Inode{testName.Directory: {testInode}, otherParent: {otherInode}}
	assert.Equal(t, expected, tree.GroupByParent(names, inodes, isRecent))
	assert.Empty(t, tree.GroupByParent(names, inodes, func(client.Inode, time.Time) bool { return false }))
}

func TestPathSummariesFollowRandomChanges(t *testing.T) {
	const root, directoryCount = client.Inode(1), 8
	tree, random := NewTree(newHistoryTable(t), testMaxCount, MoveTimeouts{}), rand.New(rand.NewPCG(1, 2))
	chooseInode := func() client.Inode { return root + client.Inode(random.IntN(directoryCount)) }
	certainCount := 0
	for range 50000 {
		directory, name := chooseInode()+1, client.Name{Directory: chooseInode(), Name: "a"}
		switch random.IntN(8) {
		case 0:
			tree.MoveDirectory(directory, name)
		case 1:
			tree.ForgetDirectory(directory, math.MaxUint64)
		case 2:
			tree.AddUncertainPosition(directory)
		case 3:
			tree.InvalidatePositions(name, directory)
		case 4:
			tree.BeginMove(MoveRequest{Directory: directory, Root: root, Name: name})
		case 5:
			tree.ConfirmMove(directory, tree.GetName(directory))
		default:
			tree.ClaimPosition(directory, name)
		}
		directory = chooseInode() + 1
		ancestry, isExpected := tree.getAncestryLocked(directory, root)
		depth, isCertain := tree.DescribePath(directory, root)
		require.Equal(t, isExpected, isCertain)
		if isCertain {
			require.Len(t, ancestry, depth)
			certainCount++
		}
	}
	require.Greater(t, certainCount, 1000)
}

// A walk collects the positions that it visits, so a call without an allocation has visited none.
func TestPathsOfAllAncestorsTakeOneWalk(t *testing.T) {
	const root, depth = client.Inode(1), 3 * maxPathDepth
	tree := NewTree(newHistoryTable(t), testMaxCount, MoveTimeouts{})
	for parent := root; parent < root+depth; parent++ {
		tree.ClaimPosition(parent+1, client.Name{Directory: parent, Name: "d"})
	}
	require.Equal(t, "./d/d", tree.GetPath(root+2, root))
	require.Empty(t, tree.GetPath(root+depth, root))
	// A change of a directory without subdirectories keeps the other summaries.
	tree.ClaimPosition(root+depth+1, client.Name{Directory: root, Name: "leaf"})
	level := 0
	require.Zero(t, testing.AllocsPerRun(depth-1, func() {
		level++
		if actual, isCertain := tree.DescribePath(root+client.Inode(level), root); actual != level || !isCertain {
			t.Errorf("level %d has depth %d, isCertain=%t", level, actual, isCertain)
		}
	}))
}
