package supervisor

import (
	"encoding/binary"
	"errors"
	"os"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Notifier writes cache notifications to a FUSE device. Its methods fail with
// ENOENT if the kernel does not hold the node or the name.
//
// All but InvalidateAttributes, CheckNode and SendMarker sleep uninterruptibly behind requests in progress.
// A daemon that was killed in that state could never exit, so it sends them through its [Link].
type Notifier struct {
	device *os.File
}

// NewNotifier returns a Notifier that writes to device.
func NewNotifier(device *os.File) *Notifier { return &Notifier{device: device} }

// InvalidateAttributes expires the attributes of a node. It never blocks.
func (notifier *Notifier) InvalidateAttributes(nodeID uint64) error {
	return notifier.notify(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: nodeID, Off: -1}, unix.Iovec{})
}

// CheckNode stores no bytes, and so has no effect but its result. It never blocks.
func (notifier *Notifier) CheckNode(nodeID uint64) error {
	return notifier.notify(fuse.NOTIFY_STORE_CACHE, fuse.NotifyStoreOut{Nodeid: nodeID}, unix.Iovec{})
}

// SendMarker queues a NOTIFY_REPLY request whose offset is marker, which must be below 2^63. It never blocks.
// The node must be a regular file. The request has the ID 0, and takes no reply.
func (notifier *Notifier) SendMarker(nodeID, marker uint64) error {
	return notifier.notify(fuse.NOTIFY_RETRIEVE_CACHE, fuse.NotifyRetrieveOut{Nodeid: nodeID, Offset: marker}, unix.Iovec{})
}

// RaiseSize raises the kernel's size of a file to at least size, which is positive, and changes no page.
//
// Only a store into the page cache sets the size, and its data could overwrite what a mapping has written. The kernel
// raises the size, locks the page, and then copies the data, so this store has an invalid address. onBlocked is called
// at most once, if the size is raised and the store waits for a READ or WRITE request on the page.
func (notifier *Notifier) RaiseSize(nodeID, size uint64, onBlocked func()) error {
	err := runWatched(onBlocked, func() error {
		invalidByte := unix.Iovec{Len: 1}
		return notifier.notify(fuse.NOTIFY_STORE_CACHE, fuse.NotifyStoreOut{Nodeid: nodeID, Offset: size - 1, Size: 1}, invalidByte)
	})
	if errors.Is(err, unix.EFAULT) {
		return nil
	}
	return err
}

// DropPages expires the attributes of a node and drops its pages in a byte
// range; length 0 extends to the end. It waits for READ and WRITE requests on those pages.
func (notifier *Notifier) DropPages(nodeID uint64, offset, length int64) error {
	return notifier.notify(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: nodeID, Off: offset, Length: length}, unix.Iovec{})
}

// InvalidateEntry removes a name from the kernel's cache, or with isExpireOnly
// forces its revalidation. It waits for the lock of the directory.
func (notifier *Notifier) InvalidateEntry(directoryID uint64, name string, isExpireOnly bool) error {
	message := fuse.NotifyInvalEntryOut{Parent: directoryID, NameLen: uint32(len(name))}
	if isExpireOnly {
		message.Flags = fuse.EXPIRE_ONLY
	}
	return notifier.notify(fuse.NOTIFY_INVAL_ENTRY, message, newVector(append([]byte(name), 0)))
}

func newVector(data []byte) unix.Iovec {
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	return vector
}

// notify does not use device.Write, which serializes concurrent writers.
func (notifier *Notifier) notify(code int32, message any, payload unix.Iovec) error {
	header := fuse.OutHeader{Status: -code}
	header.Length = uint32(binary.Size(header)+binary.Size(message)) + uint32(payload.Len)
	data, err := binary.Append(make([]byte, 0, header.Length), binary.NativeEndian, header)
	if err != nil {
		return err
	}
	if data, err = binary.Append(data, binary.NativeEndian, message); err != nil {
		return err
	}
	connection, err := notifier.device.SyscallConn()
	if err != nil {
		return err
	}
	vectors := [...]unix.Iovec{newVector(data), payload}
	var errno unix.Errno
	err = connection.Control(func(descriptor uintptr) {
		_, _, errno = unix.Syscall(unix.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vectors)), uintptr(len(vectors)))
	})
	if errno != 0 {
		return errno
	}
	return err
}
