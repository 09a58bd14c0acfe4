package supervisor

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
)

// ErrDetached is returned by a [Link] whose supervisor has exited.
var ErrDetached = errors.New("the mount supervisor has detached")

// convertSocketError keeps the errno of a socket to the supervisor from becoming that of a request.
// A program takes EPIPE from sendfile for a closed connection of its own.
func convertSocketError(err error) error { return fmt.Errorf("%w: %s", ErrDetached, err.Error()) }

// Link is the daemon's end of the supervisor.
type Link struct {
	// Device is the daemon's clone of the FUSE descriptor. Reads wait in the runtime's poller.
	Device *os.File
	Table  *HandleTable

	notifier *Notifier
	socket   *net.UnixConn
	done     chan struct{}

	mu      sync.Mutex
	lastID  uint64
	results map[uint64]chan syscall.Errno
	// writeBackSockets holds the idle ones, by node ID.
	writeBackSockets map[uint64]*writeBackSocket
	probes           pageProbes
}

// Attach adopts the descriptors that a daemon inherits from its supervisor.
func Attach() (*Link, error) {
	socket, err := adoptSocket(socketDescriptor)
	if err != nil {
		return nil, fmt.Errorf("the mount daemon must be started by kivo mount: %w", err)
	}
	table, err := mapHandleTable(os.NewFile(tableDescriptor, tableName), &LockRecord{os.NewFile(lockRecordDescriptor, lockRecordName)})
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	if err := table.registerDaemon(); err != nil {
		return nil, errors.Join(err, table.Close(), socket.Close())
	}
	if err := syscall.SetNonblock(deviceDescriptor, true); err != nil {
		return nil, errors.Join(fmt.Errorf("make the FUSE descriptor non-blocking: %w", err), table.Close(), socket.Close())
	}
	restoreProcessName()
	device := os.NewFile(deviceDescriptor, devicePath)
	link := &Link{
		Device:   device,
		Table:    table,
		notifier: NewNotifier(device),
		socket:   socket,
		done:     make(chan struct{}),
		results:  make(map[uint64]chan syscall.Errno),

		writeBackSockets: make(map[uint64]*writeBackSocket),
	}
	table.requestScan = func() {
		_ = sendMessage(socket, message{messageHeader: messageHeader{Kind: kindScan}}) // Fails only if the supervisor has exited.
	}
	go func() {
		defer close(link.done)
		receiveMessages(socket, link.deliverResult)
	}()
	return link, nil
}

// Done is closed when the supervisor has exited.
func (link *Link) Done() <-chan struct{} { return link.done }

// ReportReady tells the supervisor, once, that the daemon serves requests.
func (link *Link) ReportReady() error {
	return sendMessage(link.socket, message{messageHeader: messageHeader{Kind: kindReady}})
}

// ReportFailure tells the supervisor why the daemon exits.
func (link *Link) ReportFailure(failure error) error {
	return sendMessage(link.socket, message{messageHeader: messageHeader{Kind: kindFailure}, text: failure.Error()})
}

// InvalidateAttributes is [Notifier.InvalidateAttributes].
func (link *Link) InvalidateAttributes(nodeID uint64) error {
	return link.notifier.InvalidateAttributes(nodeID)
}

// CheckNode is [Notifier.CheckNode].
func (link *Link) CheckNode(nodeID uint64) error { return link.notifier.CheckNode(nodeID) }

// SendMarker is [Notifier.SendMarker].
func (link *Link) SendMarker(nodeID, marker uint64) error {
	return link.notifier.SendMarker(nodeID, marker)
}

// RaiseSize has the supervisor call [Notifier.RaiseSize], and returns once the size is raised.
func (link *Link) RaiseSize(nodeID, size uint64) error {
	return link.callSupervisor(messageHeader{Kind: kindRaiseSize, NodeID: nodeID, Size: size}, "")
}

// DropPages has the supervisor call [Notifier.DropPages] on the whole file.
// Without a supervisor the daemon calls it, because pages have no timeout and would outlive the mount.
func (link *Link) DropPages(nodeID uint64) error {
	err := link.callSupervisor(messageHeader{Kind: kindDropPages, NodeID: nodeID}, "")
	if errors.Is(err, ErrDetached) {
		return link.notifier.DropPages(nodeID, 0, 0)
	}
	return err
}

// DropRange is DropPages for the pages of a byte range. Unless waitsForLocks is set,
// it returns when the drop blocks at a locked page, and the drop completes later.
func (link *Link) DropRange(nodeID, offset, size uint64, waitsForLocks bool) error {
	header := messageHeader{Kind: kindStartRangeDrop, NodeID: nodeID, Offset: offset, Size: size}
	if waitsForLocks {
		header.Kind = kindDropRange
	}
	err := link.callSupervisor(header, "")
	if errors.Is(err, ErrDetached) && waitsForLocks {
		return link.notifier.DropPages(nodeID, int64(offset), int64(size))
	}
	return err
}

// WaitForExpiryDrops returns when the supervisor has ended the drops for the page deadlines that a node had before the call.
func (link *Link) WaitForExpiryDrops(nodeID uint64) error {
	return link.callSupervisor(messageHeader{Kind: kindWaitForExpiryDrops, NodeID: nodeID}, "")
}

// InvalidateEntry has the supervisor call [Notifier.InvalidateEntry].
func (link *Link) InvalidateEntry(directoryID uint64, name string, isExpireOnly bool) error {
	header := messageHeader{Kind: kindRemoveEntry, NodeID: directoryID}
	if isExpireOnly {
		header.Kind = kindExpireEntry
	}
	return link.callSupervisor(header, name)
}

// ReloadPermissions returns when the kernel has stored a mode and an owner that the node had during the call.
// The supervisor causes a GETATTR for that.
func (link *Link) ReloadPermissions(target Target) error {
	return link.callOnInode(kindReloadPermissions, target, 0)
}

// ReloadAttributes causes a GETATTR, and returns when the kernel has processed or discarded the reply.
func (link *Link) ReloadAttributes(target Target) error {
	return link.callOnInode(kindReloadAttributes, target, 0)
}

// CheckSize returns [ErrLargerSize] if the size that the kernel has stored exceeds limit.
func (link *Link) CheckSize(target Target, limit uint64) error {
	return link.callOnInode(kindCheckSize, target, limit)
}

// WaitForInodeLock returns when the inode's lock has been free. Writes and truncations hold it until they have set the size.
func (link *Link) WaitForInodeLock(target Target) error {
	return link.callOnInode(kindWaitForInodeLock, target, 0)
}

// ProbeSharedLock returns nil if no thread held the lock of a directory exclusively at some time during the call,
// and EBUSY instead of waiting for a lock.
func (link *Link) ProbeSharedLock(target Target) error {
	return link.callOnInode(kindProbeSharedLock, target, 0)
}

// CheckParent returns nil if the kernel has the directory nodeID below parentID.
// It waits for no directory lock, and needs CAP_DAC_READ_SEARCH.
func (link *Link) CheckParent(nodeID, parentID uint64) error {
	return link.callSupervisor(messageHeader{Kind: kindCheckParent, NodeID: nodeID, ParentID: parentID}, "")
}

func (link *Link) callOnInode(kind messageKind, target Target, size uint64) error {
	return link.callSupervisor(messageHeader{Kind: kind, NodeID: target.NodeID, ThreadID: target.ThreadID, Size: size}, target.Path)
}

func (link *Link) callSupervisor(header messageHeader, text string) error {
	result := make(chan syscall.Errno, 1)
	link.mu.Lock()
	link.lastID++
	id := link.lastID
	link.results[id] = result
	link.mu.Unlock()
	defer func() {
		link.mu.Lock()
		delete(link.results, id)
		link.mu.Unlock()
	}()

	header.ID = id
	if err := sendMessage(link.socket, message{messageHeader: header, text: text}); err != nil {
		return convertSocketError(err)
	}
	select {
	case errno := <-result:
		if errno != 0 {
			return errno
		}
		return nil
	case <-link.done:
		return ErrDetached
	}
}

func (link *Link) deliverResult(result message) {
	link.mu.Lock()
	defer link.mu.Unlock()
	if waiter := link.results[result.ID]; waiter != nil {
		waiter <- syscall.Errno(result.Errno)
		delete(link.results, result.ID)
	}
}
