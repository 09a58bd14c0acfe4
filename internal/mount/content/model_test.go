package content

import (
	"bytes"
	"errors"
	"testing"
	"time"
)

var (
	errServedPadding = errors.New("the kernel's size exceeds the data of its page")
	errLostChange    = errors.New("the file lacks a change")
	errStalePage     = errors.New("a page is older than a confirmed version")
)

// newSizeModel has a fill and other, beside another mount that truncates the file and then appends to it.
func newSizeModel(omitted omission, other func(*world, *thread)) model {
	world := newWorld("aa", omitted)
	return model{world, []actor{
		{"reader", world.fillPage},
		{"other mount", func(thread *thread) {
			world.changeFile(thread, "a")
			world.changeFile(thread, "abb")
		}},
		{"other", func(thread *thread) { other(world, thread) }},
	}, func(bool) error {
		if page := world.kernel.page; page != nil && world.kernel.size > uint64(len(page)) {
			return errServedPadding
		}
		return nil
	}}
}

func TestNoOrderOfAFillAndANotificationServesPadding(t *testing.T) {
	checkModel(t, func(omitted omission) model {
		return newSizeModel(omitted, func(world *world, thread *thread) { world.raiseSize(thread, world.getFileSize(thread)) })
	}, errServedPadding, omitLowering, omitPaddingDrop)
}

func TestNoOrderOfAFillAndAStatServesPadding(t *testing.T) {
	checkModel(t, func(omitted omission) model {
		return newSizeModel(omitted, func(world *world, thread *thread) {
			kernel := &world.kernel
			thread.beginStep("send GETATTR")
			attributeVersion := observe(thread, kernel.attributeVersion)
			size := world.getFileSize(thread)
			world.inode.ObserveSize(size)
			world.raiseSize(thread, size)
			thread.beginStep("answer GETATTR")
			world.inode.NoteReply(Reply{Size: size})
			thread.beginStep("store the attributes")
			if kernel.attributeVersion == attributeVersion {
				kernel.size = size
				kernel.attributeVersion++
			}
		})
	}, errServedPadding, omitLowering, omitPaddingDrop, omitDiscard)
}

func TestNoOrderOfAFillAndAnAppendServesPadding(t *testing.T) {
	checkModel(t, func(omitted omission) model {
		return newSizeModel(omitted, func(world *world, thread *thread) {
			kernel := &world.kernel
			world.lockInode(thread)
			written := observe(thread, NewRange(kernel.size, 1))
			thread.beginStep("buffer the append")
			world.inode.NoteLockHolder()
			world.file = append(world.file, 'c')
			world.beginRaise(thread, written.End)
			thread.beginStep("answer WRITE")
			world.inode.EndRaiseByReply(written, 1)
			thread.beginStep("extend the size")
			kernel.size, kernel.isInodeLocked = max(kernel.size, written.End), false
		})
	}, errServedPadding, omitLowering, omitPaddingDrop, omitExtensionWait)
}

func TestNoOrderOfAStoreAndADirectWriteLosesEither(t *testing.T) {
	checkModel(t, func(omitted omission) model {
		world := newWorld("aa", omitted)
		world.lease = world.inode.BeginLease(func() bool { return true })
		return model{world, []actor{
			{"mapper", func(thread *thread) { world.storeByte(thread, 's') }},
			{"reader", world.fillPage},
			{"flusher", func(thread *thread) {
				thread.waitUntil("write back", func() bool { return !world.kernel.isPageLocked })
				world.writeBackPage()
			}},
			{"writer", func(thread *thread) {
				world.dropPage(thread, false)
				world.inode.BeginWrite(false)
				thread.beginStep("buffer the write")
				world.file[1] = 'w'
				if !world.inode.NoteDirectWrite(Range{1, 2}).IsEmpty() {
					world.dropPage(thread, true)
				}
				world.inode.EndWrite(Write{End: 2, IsSuccessful: true})
			}},
		}, func(isFinal bool) error {
			if !isFinal {
				return nil
			}
			if world.writeBackPage(); string(world.file) != "sw" {
				return errLostChange
			}
			return nil
		}}
	}, errLostChange, omitSelection)
}

// The lease of the truncation has been lost, so another mount can append before the caller has erased the page.
func TestNoOrderOfATruncationAndAStoreSavesZeros(t *testing.T) {
	checkModel(t, func(omitted omission) model {
		world := newWorld("ar", omitted)
		kernel, inode := &world.kernel, &world.inode
		kernel.isInodeLocked = true
		erasure := inode.BeginErasure(1)
		world.file, kernel.size = []byte("a"), 1
		inode.NoteTruncation(1)
		inode.NoteReply(Reply{Size: 1, IsForced: true, IsLocked: true, Erasure: erasure})
		inode.AnswerErasure(erasure, true)
		return model{world, []actor{
			{"truncator", func(thread *thread) {
				thread.waitUntil("erase the page", func() bool { return !kernel.isPageLocked })
				clear(kernel.page[min(1, len(kernel.page)):])
				world.dropPage(thread, false)
				kernel.isInodeLocked = false
			}},
			{"supervisor", func(thread *thread) {
				thread.waitUntil("get the inode's lock", func() bool { return !kernel.isInodeLocked })
				inode.EndErasure(erasure)
			}},
			{"mapper", func(thread *thread) {
				world.changeFile(thread, "ab")
				world.lease = inode.BeginLease(func() bool { return true })
				world.raiseSize(thread, 2)
				world.storeByte(thread, 's')
				world.dropPage(thread, false)
			}},
		}, func(isFinal bool) error {
			if bytes.Contains(world.file, []byte{0}) || isFinal && !world.isRefused && string(world.file) != "sb" {
				return errLostChange
			}
			return nil
		}}
	}, errLostChange, omitErasureCheck)
}

func TestNoOrderOfRefreshesKeepsAnOlderPage(t *testing.T) {
	checkModel(t, func(omitted omission) model {
		world, confirmedVersion := newWorld("0", omitted), uint64(0)
		refreshPages := func(thread *thread) {
			thread.beginStep("read the version")
			version := observe(thread, world.version)
			thread.beginStep("confirm the version")
			if drop := world.inode.ConfirmVersion(version, time.Time{}).Drop; drop != nil {
				world.dropPage(thread, false)
				thread.beginStep("end the drop")
				world.inode.EndDrop(drop, true)
				close(drop.Done)
			} else if omitted != omitDropWait {
				thread.waitUntilClosed("wait for the drop", world.inode.GetDrop())
			}
			confirmedVersion = max(confirmedVersion, version)
		}
		return model{world, []actor{
			{"reader", world.fillPage},
			{"other mount", func(thread *thread) {
				world.changeFile(thread, "1")
				world.changeFile(thread, "2")
			}},
			{"first stat", refreshPages},
			{"second stat", refreshPages},
		}, func(bool) error {
			if page := world.kernel.page; page != nil && uint64(page[0]-'0') < confirmedVersion {
				return errStalePage
			}
			return nil
		}}
	}, errStalePage, omitDropWait)
}
