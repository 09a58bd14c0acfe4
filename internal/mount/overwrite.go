package mount

import (
	"math"

	"github.com/kivane/kivo/client"
)

// unknownEnd is the end of an append, whose offset is chosen at its commit. No overwrite reaches it.
const unknownEnd = math.MaxUint64

// raiseChangeEnd precedes a change that can extend the file to end, so that the next daemon knows which bytes it may have lost.
func (file *openFile) raiseChangeEnd(end uint64) {
	file.mu.Lock()
	defer file.mu.Unlock()
	file.slot.ChangeEnd.Store(max(file.slot.ChangeEnd.Load(), end))
}

// noteOverwrite follows a successful write at an offset.
func (file *openFile) noteOverwrite(written byteRange) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if written.start <= file.overwrittenSize {
		file.overwrittenSize = max(file.overwrittenSize, written.end)
	}
}

func (file *openFile) getOverwrittenSize() uint64 {
	file.mu.Lock()
	defer file.mu.Unlock()
	return file.overwrittenSize
}

// listLossEnds returns the highest Slot.ChangeEnd of each file that is dirty or has an unsynced loss.
func (fileSystem *fileSystem) listLossEnds() map[client.Inode]uint64 {
	ends := make(map[client.Inode]uint64)
	for _, file := range fileSystem.files.getDirtyFiles() {
		inode := fileSystem.getFileInode(file)
		ends[inode] = max(ends[inode], file.slot.ChangeEnd.Load())
	}
	return ends
}
