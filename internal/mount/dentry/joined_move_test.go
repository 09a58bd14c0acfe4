package dentry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
)

func TestOnlyTheSecondLookupOfAThreadShowsAFailedMove(t *testing.T) {
	const root, oldParent, moved, child client.Inode = 1, 2, 3, 4
	tree := NewTree(newHistoryTable(t), testMaxCount, MoveTimeouts{Retry: time.Hour})
	tree.ClaimPosition(oldParent, client.Name{Directory: root, Name: "old"})
	tree.ClaimPosition(moved, client.Name{Directory: oldParent, Name: "moved"})
	tree.ClaimPosition(child, client.Name{Directory: oldParent, Name: "child"})
	target, childTarget := client.Name{Directory: root, Name: "moved"}, client.Name{Directory: moved, Name: "child"}
	newRequest := func(directory client.Inode, name client.Name, threadID uint32) MoveRequest {
		return MoveRequest{Directory: directory, Root: root, Name: name, ThreadID: threadID}
	}

	require.False(t, tree.JoinMove(newRequest(moved, target, 2)), "no move has begun")
	require.True(t, tree.BeginMove(newRequest(moved, target, 1)))
	require.False(t, tree.JoinMove(newRequest(moved, target, 1)), "the mover's second lookup")
	require.False(t, tree.JoinMove(newRequest(moved, client.Name{Directory: root, Name: "other"}, 2)), "another name")
	require.True(t, tree.JoinMove(newRequest(moved, target, 2)))
	require.False(t, tree.JoinMove(newRequest(moved, target, 2)), "the joiner's second lookup")
	require.True(t, tree.IsInMovingDirectory(childTarget))
	require.False(t, tree.IsInMovingDirectory(target))

	tree.ConfirmMove(moved, target)
	require.False(t, tree.IsInMovingDirectory(childTarget))
	require.True(t, tree.BeginMove(newRequest(child, childTarget, 2)), "the confirmation must clear the joiner's attempt")
}
