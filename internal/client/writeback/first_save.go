package writeback

import (
	"context"
	"errors"
	"slices"

	"github.com/kivane/kivo/internal/volume"
)

// A program that ignores the result of close may answer a refused rename by copying the file over a saved one.
// So a file that lost writes before its first save can be withheld from readers. It has no saved bytes to hide.

// ErrNeverSaved is the result of CheckFirstSave for a file that has only bytes of a writer that failed to save it.
var ErrNeverSaved = errors.New("the file lost writes before its first save")

// NoteEmptyFile reports that the file was empty at the open of descriptor, including buffered changes.
func (descriptor *Descriptor) NoteEmptyFile() {
	file := descriptor.file
	file.mu.Lock()
	defer file.mu.Unlock()
	// A truncation that is buffered or lost may have hidden saved bytes. Another descriptor may have saved some since the open.
	if !file.hasAddedBytes && file.getFirstLocked() == nil && descriptor.getLoss() == nil {
		file.awaitsFirstSave = true
	}
}

// getUnsavedSessionLocked returns the session of the file's changes if none has been saved since it was empty, and otherwise 0.
func (file *File) getUnsavedSessionLocked() uint64 {
	if lost := file.table.getUnsyncedLoss(file.id); lost != nil && lost.unsavedSession.Load() != 0 {
		return lost.unsavedSession.Load()
	}
	if !file.awaitsFirstSave {
		return 0
	}
	return file.origin.session
}

// syncAndNoteSave is File.sync for a call that tells a program that its data is saved.
func (descriptor *Descriptor) syncAndNoteSave(ctx context.Context) error {
	file := descriptor.file
	file.mu.Lock()
	hasBytes, hasOwnBytes := file.hasAddedBytes, descriptor.hasAddedBytes
	file.mu.Unlock()
	if err := file.sync(ctx); err != nil || descriptor.getLoss() != nil {
		return err
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	file.awaitsFirstSave = file.awaitsFirstSave && !hasBytes
	if lost := file.table.getUnsyncedLoss(file.id); lost != nil && hasOwnBytes {
		lost.unsavedSession.Store(0)
	}
	return nil
}

// CheckFirstSave fails with ErrNeverSaved if inode has an unsynced loss from before its first save, and no other session has changed it.
// Only such a loss makes it wait, for one commit.
func (table *Table) CheckFirstSave(ctx context.Context, inode volume.InodeID) error {
	lost := table.getUnsyncedLoss(inode)
	if lost == nil {
		return nil
	}
	session := lost.unsavedSession.Load()
	if session == 0 {
		return nil
	}
	mark, err := table.readMark(ctx, inode)
	if err != nil {
		return err
	}
	// The shard cannot tell another session's save from its background commit.
	if mark.isSet && !slices.ContainsFunc(mark.writerSessions, func(writer uint64) bool { return writer != session }) {
		return ErrNeverSaved
	}
	lost.unsavedSession.Store(0)
	return nil
}
