package supervisor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const blockedStorePollInterval = 200 * time.Microsecond

// Notifier writes cache notifications to a FUSE device. Its methods fail with
// ENOENT if the kernel does not hold the node or the name.
//
// All but InvalidateAttributes sleep uninterruptibly behind requests in progress.
// A daemon that was killed in that state could never exit, so it sends them through its [Link].
type Notifier struct {
	device *os.File
}

// NewNotifier returns a Notifier that writes to device.
func NewNotifier(device *os.File) *Notifier { return &Notifier{device: device} }

// InvalidateAttributes expires the attributes of a node. It never blocks.
func (notifier *Notifier) InvalidateAttributes(nodeID uint64) error {
	return notifier.notify(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: nodeID, Off: -1}, nil)
}

// StoreByte writes one byte into the page cache, which raises the kernel's size of the file to at least offset+1.
// The kernel does that first, and then waits for READ and WRITE requests on the page. onBlocked is called at most
// once, if it has come to that.
func (notifier *Notifier) StoreByte(nodeID, offset uint64, value byte, onBlocked func()) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID, done := unix.Gettid(), make(chan struct{})
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer close(done)
	watcher.Go(func() {
		for !waitForNotification(done, blockedStorePollInterval) {
			if isSleepingInWrite(threadID) {
				onBlocked()
				return
			}
		}
	})
	return notifier.notify(fuse.NOTIFY_STORE_CACHE, fuse.NotifyStoreOut{Nodeid: nodeID, Offset: offset, Size: 1}, []byte{value})
}

// isSleepingInWrite inspects a thread of this process. The kernel shows the call only while the thread sleeps.
func isSleepingInWrite(threadID int) bool {
	call, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/syscall", threadID))
	return bytes.HasPrefix(call, fmt.Appendf(nil, "%d ", unix.SYS_WRITE))
}

// DropPages expires the attributes of a node and drops its pages in a byte
// range; length 0 extends to the end. It waits for READ and WRITE requests on those pages.
func (notifier *Notifier) DropPages(nodeID uint64, offset, length int64) error {
	return notifier.notify(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: nodeID, Off: offset, Length: length}, nil)
}

// InvalidateEntry removes a name from the kernel's cache, or with isExpireOnly
// forces its revalidation. It waits for the lock of the directory.
func (notifier *Notifier) InvalidateEntry(directoryID uint64, name string, isExpireOnly bool) error {
	message := fuse.NotifyInvalEntryOut{Parent: directoryID, NameLen: uint32(len(name))}
	if isExpireOnly {
		message.Flags = fuse.EXPIRE_ONLY
	}
	return notifier.notify(fuse.NOTIFY_INVAL_ENTRY, message, append([]byte(name), 0))
}

func (notifier *Notifier) notify(code int32, message any, payload []byte) error {
	header := fuse.OutHeader{Status: -code}
	header.Length = uint32(binary.Size(header) + binary.Size(message) + len(payload))
	data, err := binary.Append(make([]byte, 0, header.Length), binary.NativeEndian, header)
	if err != nil {
		return err
	}
	if data, err = binary.Append(data, binary.NativeEndian, message); err != nil {
		return err
	}
	return WriteDevice(notifier.device, append(data, payload...))
}

// WriteDevice writes one message to a FUSE device. Unlike device.Write, it does not serialize concurrent writers.
func WriteDevice(device *os.File, message []byte) error {
	connection, err := device.SyscallConn()
	if err != nil {
		return err
	}
	var writeErr error
	if err := connection.Control(func(descriptor uintptr) { _, writeErr = unix.Write(int(descriptor), message) }); err != nil {
		return err
	}
	return writeErr
}
