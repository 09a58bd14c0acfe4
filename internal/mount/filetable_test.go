package mount

import (
	"encoding/binary"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
)

func TestRestartFailsOnlyFilesThatLostState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newTestTable(t)
		table := newFileTable(shared)
		addFile := func(inode client.Inode) *openFile {
			file, err := table.addFile(inode, syscall.O_RDWR, nil)
			require.NoError(t, err)
			return file
		}
		succeed := func() error { return nil }
		saved, dirty, besideDirty, changedDuringSave, locked, closed := addFile(2), addFile(3), addFile(3), addFile(4), addFile(5), addFile(6)
		require.NoError(t, saved.bufferChange(succeed))
		require.NoError(t, saved.saveChanges(succeed))
		require.NoError(t, dirty.bufferChange(succeed))
		require.NoError(t, changedDuringSave.saveChanges(func() error { return changedDuringSave.bufferChange(succeed) }))
		recordTestLock(t, table, locked, client.Lock{})
		table.removeFile(closed)

		for range 2 {
			table = newFileTable(shared)
			assert.False(t, table.getFile(saved.number).isLost)
			for _, file := range []*openFile{dirty, besideDirty, changedDuringSave, locked} {
				assert.True(t, table.getFile(file.number).isLost, "file %d", file.number)
			}
			assert.Nil(t, table.getFile(closed.number))
			require.ErrorIs(t, table.checkWritable(), errLockLost)
		}
		assert.Equal(t, closed.number, addFile(3).number)
		require.NoError(t, table.locks.releaseFile(locked.inode, locked.number))
		require.NoError(t, table.checkWritable())
		assert.False(t, newFileTable(shared).getFile(closed.number).isLost, "opened after the loss")
	})
}

func TestRestartCompletesReleaseThatWasRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newTestTable(t)
		first := newFileTable(shared)
		locked, err := first.addFile(testInode, syscall.O_RDWR, nil)
		require.NoError(t, err)
		recordTestLock(t, first, locked, client.Lock{})
		restartAfterRequest := func(opcode uint32) *fileTable {
			index, _ := shared.AddRequestPrefix()
			request := fuse.ReleaseIn{InHeader: fuse.InHeader{Opcode: opcode}, Fh: locked.number}
			encoded, err := binary.Append(nil, binary.NativeEndian, request)
			require.NoError(t, err)
			copy(shared.GetRequestPrefixes()[index].GetBytes(), encoded)
			return newFileTable(shared)
		}
		require.ErrorIs(t, restartAfterRequest(fusedev.OpcodeRead).checkWritable(), errLockLost)
		table := restartAfterRequest(fusedev.OpcodeRelease)
		require.NoError(t, table.checkWritable())

		reused, err := table.addFile(testInode, syscall.O_RDWR, nil)
		require.NoError(t, err)
		require.Equal(t, locked.number, reused.number)
		assert.NotNil(t, newFileTable(shared).getFile(reused.number), "a RELEASE is applied once")
	})
}

func TestSlotStaysDirtyUntilItsFileIsSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newTestTable(t)
		table := newFileTable(shared)
		addDirtyFile := func(inode client.Inode) *openFile {
			file, err := table.addFile(inode, syscall.O_RDWR, nil)
			require.NoError(t, err)
			require.NoError(t, file.bufferChange(func() error { return nil }))
			return file
		}
		listDirtyInodes := func() (inodes []client.Inode) {
			for _, file := range table.getDirtyFiles() {
				inodes = append(inodes, file.inode)
			}
			return inodes
		}
		committed, open, released := addDirtyFile(2), addDirtyFile(3), addDirtyFile(4)
		table.removeFile(released)
		require.Equal(t, 2, table.settleFiles(func(file *openFile) bool { return file == committed }))

		// A daemon can die before it has committed the marks.
		for range 2 {
			table = newFileTable(shared)
			assert.ElementsMatch(t, []client.Inode{3, 4}, listDirtyInodes())
			assert.False(t, table.getFile(committed.number).isLost)
			assert.Nil(t, table.getFile(released.number))
		}
		require.Zero(t, table.settleFiles(func(*openFile) bool { return true }))
		assert.Equal(t, released.number, addDirtyFile(5).number)
		table = newFileTable(shared)
		assert.Equal(t, []client.Inode{5}, listDirtyInodes())
		assert.True(t, table.getFile(open.number).isLost)
	})
}

func TestListFilesReturnsTheOpenFilesOfOneInode(t *testing.T) {
	shared := newTestTable(t)
	table := newFileTable(shared)
	var files []*openFile
	for _, inode := range []client.Inode{2, 2, 2, 2, 3} {
		file, err := table.addFile(inode, syscall.O_RDWR, nil)
		require.NoError(t, err)
		files = append(files, file)
	}
	assert.Len(t, newFileTable(shared).filesByInode.listFiles(2), 4, "inherited files")
	remaining := slices.Clone(files[:4])
	for _, index := range []int{1, 3, 0, 2} {
		table.removeFile(files[index])
		remaining = slices.DeleteFunc(remaining, func(file *openFile) bool { return file == files[index] })
		assert.ElementsMatch(t, remaining, table.filesByInode.listFiles(2))
	}
	assert.Equal(t, files[4:], table.filesByInode.listFiles(3))
	assert.Len(t, table.filesByInode.groups, 1)
}

func TestRequestsVisitOnlyDirtySlotsAndTheirOwnLosses(t *testing.T) {
	const fileCount, firstIdleInode, firstLostInode = 1000, 10_000, 20_000
	table := newFileTable(newTestTable(t))
	addFile := func(inode client.Inode) *openFile {
		file, err := table.addFile(inode, syscall.O_RDWR, nil)
		require.NoError(t, err)
		require.NoError(t, file.bufferChange(func() error { return nil }))
		return file
	}
	var visited []client.Inode
	hasUnsyncedLoss := func(inode client.Inode) bool { return inode >= firstLostInode }
	visitFile := func(file *openFile) bool {
		visited, file.lossInode = append(visited, file.inode), file.inode
		file.slot.HasUnsyncedLoss.Store(hasUnsyncedLoss(file.inode))
		return true
	}
	for index := range client.Inode(fileCount) {
		addFile(firstIdleInode + index)
		table.removeFile(addFile(firstLostInode + index))
	}
	table.settleChanges(visitFile)
	require.Len(t, visited, 2*fileCount)
	require.Len(t, table.trackedFiles.listAllFiles(), fileCount, "idle files are not tracked")
	require.Len(t, table.filesByInode.listFiles(firstLostInode), 1)

	visited, hasUnsyncedLoss = nil, func(client.Inode) bool { return false }
	addFile(testInode)
	table.settleChanges(visitFile, firstLostInode)
	assert.ElementsMatch(t, []client.Inode{testInode, firstLostInode}, visited)
	assert.Len(t, table.freeIndexes, 1, "the slot of the reported loss is freed")

	require.Zero(t, table.settleFiles(visitFile))
	assert.Len(t, table.freeIndexes, fileCount)
	assert.Empty(t, table.trackedFiles.groups)
	assert.Len(t, table.filesByInode.listAllFiles(), fileCount+1)
}
