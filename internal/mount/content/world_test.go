package content

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

var errDeadlock = errors.New("deadlock")

// omission names a step that the daemon of a model leaves out, to show that the model needs it.
type omission string

const (
	omitLowering      omission = "the lowering"
	omitPaddingDrop   omission = "the drop of the padding"
	omitExtensionWait omission = "the wait for an extension"
	omitDiscard       omission = "the discard of replies in transit"
	omitSelection     omission = "the selection of written-back bytes"
	omitErasureCheck  omission = "the check of erased bytes"
	omitDropWait      omission = "the wait for another request's drop"
)

var firstPage = Range{0, PageSize}

// fakeKernel is the inode of a file with at most one page.
type fakeKernel struct {
	size uint64
	// attributeVersion makes the kernel discard the replies to earlier requests.
	attributeVersion int
	isInodeLocked    bool
	// page is nil unless it is up to date. It holds the data of the fill, without the padding.
	page                  []byte
	isPageLocked, isDirty bool
}

// world is the file in the cluster, the kernel, and the daemon's steps around an [Inode].
type world struct {
	file    []byte
	version uint64
	kernel  fakeKernel
	// isRefused is set once a write-back has failed.
	isRefused bool

	inode   Inode
	lease   *Lease
	omitted omission
}

// newWorld has file open for reading and writing, and no page.
func newWorld(file string, omitted omission) *world {
	size := uint64(len(file))
	world := &world{file: []byte(file), kernel: fakeKernel{size: size}, omitted: omitted}
	world.inode.Init(func() time.Time { return time.Unix(1, 0) }, Summary{})
	world.inode.ObserveSize(size)
	world.inode.NoteReply(Reply{Size: size})
	world.inode.AddFile(Access{IsReadable: true, IsWritable: true, UsesKernelSize: true})
	world.inode.ConfirmOpen()
	return world
}

// describe returns the state without its addresses.
func (world *world) describe() string {
	pages, fills, size := world.inode.pages, world.inode.fills, world.inode.size
	text := fmt.Sprint(string(world.file), world.version, world.kernel, world.kernel.page == nil, world.isRefused, world.inode.getErasureStart())
	if pages.drop != nil {
		text += fmt.Sprint("drop", pages.drop.sequence)
	}
	if size.extension != nil {
		text += fmt.Sprint("extension", size.extension.Written)
	}
	if lease := world.lease; lease != nil {
		text += fmt.Sprint(lease.validity, lease.hasStores, lease.checkedSize)
	}
	pages.drop, size.extension, fills.added = nil, nil, signal{}
	return text + fmt.Sprint(pages, fills, size)
}

func (world *world) getFileSize(thread *thread) uint64 {
	thread.beginStep("read the size")
	return observe(thread, uint64(len(world.file)))
}

// changeFile is another mount's change.
func (world *world) changeFile(thread *thread, file string) {
	thread.beginStep("change the file to " + file)
	world.file = []byte(file)
	world.version++
}

func (world *world) lockInode(thread *thread) {
	thread.waitUntil("lock the inode", func() bool { return !world.kernel.isInodeLocked })
	world.kernel.isInodeLocked = true
}

// fillPage is a READ, unless the page is cached.
func (world *world) fillPage(thread *thread) {
	kernel, inode := &world.kernel, &world.inode
	thread.waitUntil("lock the page", func() bool { return !kernel.isPageLocked })
	if kernel.page != nil {
		return
	}
	kernel.isPageLocked = true
	thread.beginStep("begin the fill")
	inode.BeginFill(firstPage)
	readLease, _ := inode.BeginRead(false)
	data := world.readFile(thread)
	thread.beginStep("admit the fill")
	if !inode.AdmitShortFill(uint64(len(data))) && world.omitted != omitLowering {
		data = world.readAndLowerSize(thread, uint64(len(data)))
	}
	thread.beginStep("answer the fill")
	inode.EndRead(readLease, NewRange(0, len(data)), true)
	inode.EndFill(firstPage)
	kernel.page, kernel.isPageLocked = data, false
}

func (world *world) readFile(thread *thread) []byte {
	world.inode.NoteFill(firstPage, world.lease)
	thread.beginStep("read the file")
	return observe(thread, slices.Clone(world.file))
}

func (world *world) readAndLowerSize(thread *thread, firstEnd uint64) []byte {
	kernel, inode := &world.kernel, &world.inode
	thread.beginStep("begin the lowering")
	inode.BeginLowering(firstEnd)
	inode.BlockFill(firstPage)
	thread.waitUntilAdmitted("wait for raises", inode.CheckNoRaise)
	inode.UnblockFill(firstPage)
	for {
		data := world.readFile(thread)
		end := uint64(len(data))
		if pending := inode.GetExtensionBeyond(end); pending != nil && world.omitted != omitExtensionWait {
			thread.waitUntil("wait for the extension", func() bool { return !kernel.isInodeLocked || inode.GetExtensionBeyond(end) != pending })
			inode.EndExtension(pending)
		}
		inode.AddPadding(end)
		check := observe(thread, inode.BeginSizeCheck(end))
		if world.omitted != omitDiscard {
			kernel.attributeVersion++
		}
		thread.beginStep("compare the size")
		isWithin := observe(thread, kernel.size <= end)
		thread.beginStep("confirm the check")
		if isWithin && inode.ConfirmSizeCheck(check) {
			inode.EndLowering()
			return data
		}
		inode.BeginReload(end)
		size, _ := inode.AnswerReload()
		thread.beginStep("store the reload")
		kernel.size = min(kernel.size, size)
		inode.EndReload(end)
	}
}

// dropPage is invalidate_inode_pages2. With skipsBlockedFill it is the daemon's drop of a range.
func (world *world) dropPage(thread *thread, skipsBlockedFill bool) {
	kernel := &world.kernel
	thread.waitUntil("drop the page", func() bool { return !kernel.isPageLocked || skipsBlockedFill && len(world.inode.fills.blocked) > 0 })
	if !kernel.isPageLocked {
		world.writeBackPage()
		kernel.page = nil
	}
}

func (world *world) writeBackPage() {
	kernel := &world.kernel
	if !kernel.isDirty {
		return
	}
	kernel.isDirty = false
	data := kernel.page[:min(kernel.size, uint64(len(kernel.page)))]
	selected, err := world.inode.SelectWriteBack(NewRange(0, len(data)))
	if world.omitted == omitSelection {
		selected.Parts = []Range{NewRange(0, len(data))}
	}
	if err == nil && world.omitted != omitErasureCheck {
		err = world.inode.CheckErasedBytes(0, data, selected.Parts, func(saved []byte) (int, error) { return copy(saved, world.file), nil })
	}
	if err != nil {
		world.isRefused = true
		return
	}
	for _, part := range selected.Parts {
		copy(world.file[min(part.Start, uint64(len(world.file))):], data[part.Start:part.End])
	}
}

// storeByte writes the first byte through a mapping.
func (world *world) storeByte(thread *thread, value byte) {
	for kernel := &world.kernel; ; world.fillPage(thread) {
		thread.waitUntil("store", func() bool { return !kernel.isPageLocked })
		if kernel.page != nil {
			kernel.page[0], kernel.isDirty = value, true
			return
		}
	}
}

// beginRaise returns when the kernel may get size.
func (world *world) beginRaise(thread *thread, size uint64) {
	var raise Raise
	thread.waitUntilAdmitted("begin the raise", func() (retry Retry) {
		raise, retry = world.inode.TryBeginRaise(size, false)
		return retry
	})
	if !observe(thread, raise).Padded.IsEmpty() && world.omitted != omitPaddingDrop {
		world.dropPage(thread, true)
		world.inode.EndPaddingDrop(raise)
	}
}

// raiseSize notifies the kernel of size unless it has that.
func (world *world) raiseSize(thread *thread, size uint64) {
	if !world.inode.MayBeBelow(size) {
		return
	}
	world.beginRaise(thread, size)
	thread.beginStep("notify the size")
	if kernel := &world.kernel; size > kernel.size {
		kernel.size = size
		kernel.attributeVersion++
	}
	world.inode.NoteRaisedSize(size, time.Time{})
	world.inode.EndRaise()
}
