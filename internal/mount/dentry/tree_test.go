package dentry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
