package supervisor

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Every unlock writes back the mapped files, and a thread with a descriptor costs far more than a write-back of clean pages.
// So that thread keeps its file open, and serves a socket of its own. A request is one byte.
// Its result is the errno, and whether the file is private: open through a clone of the mount, so that it cannot fail an umount.

const (
	// writeBackIdleTimeout bounds how long an unused descriptor keeps the mount busy.
	writeBackIdleTimeout = 100 * time.Millisecond
	// maxIdleWriteBackCount leaves slots for the other files.
	maxIdleWriteBackCount = maxBlockedNotifications / 2
)

const (
	requestWriteBack byte = iota
	requestSync
	// requestProbe is requestWriteBack whose result also carries the descriptor, if that is private; see [pageProbes].
	requestProbe
)

// writeBackSocket leads to the thread that has one file open.
type writeBackSocket struct {
	*net.UnixConn
	isPrivate bool
}

// WriteBackPages writes back the dirty pages of a file, and keeps them cached. It may cause an OPEN, and leaves the file open; see CloseFile.
// Before Linux 6.16 it does not wait for the WRITE requests.
func (link *Link) WriteBackPages(target Target) error {
	if link.probes.needsDescriptor(target.NodeID) && canProbePages() {
		return link.callWriteBack(target.NodeID, requestProbe)
	}
	return link.callWriteBack(target.NodeID, requestWriteBack)
}

// SyncFile is WriteBackPages that waits for the inode's lock, and then for the WRITE requests on every kernel. It also causes an FSYNC.
func (link *Link) SyncFile(target Target) error {
	return link.callWriteBack(target.NodeID, requestSync)
}

// CloseFile returns when the supervisor has closed the descriptor of the last WriteBackPages or SyncFile.
// With keepsPrivateFile, it closes only one that would fail an umount.
func (link *Link) CloseFile(target Target, keepsPrivateFile bool) {
	if !keepsPrivateFile {
		link.probes.closeDescriptor(target.NodeID)
	}
	if socket := link.takeWriteBackSocket(target.NodeID, keepsPrivateFile); socket != nil {
		closeWriteBackSocket(socket)
	}
}

func (link *Link) callWriteBack(nodeID uint64, request byte) (err error) {
	socket := link.takeWriteBackSocket(nodeID, false)
	if socket != nil && link.sendWriteBackRequest(socket, nodeID, request) != nil {
		// The thread may have reached writeBackIdleTimeout.
		closeWriteBackSocket(socket)
		socket = nil
	}
	if socket == nil {
		if socket, err = link.openWriteBackSocket(nodeID); err != nil {
			return err
		}
		err = link.sendWriteBackRequest(socket, nodeID, request)
	}
	link.mu.Lock()
	isKept := err == nil && link.writeBackSockets[nodeID] == nil && len(link.writeBackSockets) < maxIdleWriteBackCount
	if isKept {
		link.writeBackSockets[nodeID] = socket
	}
	link.mu.Unlock()
	if !isKept {
		closeWriteBackSocket(socket)
	}
	return err
}

func (link *Link) takeWriteBackSocket(nodeID uint64, keepsPrivateFile bool) *writeBackSocket {
	link.mu.Lock()
	defer link.mu.Unlock()
	socket := link.writeBackSockets[nodeID]
	if socket != nil && socket.isPrivate && keepsPrivateFile {
		return nil
	}
	delete(link.writeBackSockets, nodeID)
	return socket
}

func (link *Link) openWriteBackSocket(nodeID uint64) (*writeBackSocket, error) {
	socket, remote, err := newSocketPair()
	if err != nil {
		return nil, err
	}
	defer remote.Close()
	header, _ := binary.Append(nil, binary.NativeEndian, messageHeader{Kind: kindServeWriteBacks, NodeID: nodeID}) // Fails only for types without a fixed size.
	if _, _, err := link.socket.WriteMsgUnix(header, unix.UnixRights(int(remote.Fd())), nil); err != nil {
		return nil, errors.Join(convertSocketError(err), socket.Close())
	}
	return &writeBackSocket{UnixConn: socket}, nil
}

func (link *Link) sendWriteBackRequest(socket *writeBackSocket, nodeID uint64, request byte) error {
	var result [2]byte
	control, controlSize := make([]byte, unix.CmsgSpace(binary.Size(int32(0)))), 0
	_, err := socket.Write([]byte{request})
	if err == nil {
		waitForResult(socket)
		var size int
		if size, controlSize, _, _, err = socket.ReadMsgUnix(result[:], control); err == nil && size < len(result) {
			err = io.EOF
		}
	}
	// A result without a descriptor only costs the next unlock a write-back.
	if messages, _ := unix.ParseSocketControlMessage(control[:max(controlSize, 0)]); len(messages) > 0 {
		if descriptors, _ := unix.ParseUnixRights(&messages[0]); len(descriptors) > 0 {
			link.probes.addDescriptor(nodeID, descriptors[0])
		}
	}
	if socket.isPrivate = result[1] != 0; err != nil {
		return convertSocketError(err)
	} else if result[0] != 0 {
		return syscall.Errno(result[0])
	}
	return nil
}

// waitForResult blocks the thread for up to 1 ms, because the runtime reads no socket while the daemon polls the device.
func waitForResult(socket *writeBackSocket) {
	if connection, err := socket.SyscallConn(); err == nil {
		// The read that follows reports any error.
		_ = connection.Control(func(descriptor uintptr) {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 1)
		})
	}
}

// closeWriteBackSocket waits for the shutdown by serveWriteBacks. Each step fails only after that.
func closeWriteBackSocket(socket *writeBackSocket) {
	_ = socket.CloseWrite()
	_, _ = io.Copy(io.Discard, socket)
	_ = socket.Close()
}

// serveWriteBacks shuts the socket down when it has closed the file, or cannot open it. A close
// would not suffice, because the tables of runWithoutDevice have copies of the descriptor.
func (daemon *daemonProcess) serveWriteBacks(target Target, socket int) {
	shutDownSocket := func() { _ = unix.Shutdown(socket, unix.SHUT_RDWR) }
	defer unix.Close(socket)
	defer shutDownSocket()
	daemon.writeBackSlots <- struct{}{}
	defer func() { <-daemon.writeBackSlots }()
	_ = daemon.supervisor.mount.runOnInode(target, shutDownSocket, func(descriptor int) error {
		// This fails without CAP_SYS_ADMIN.
		clone, err := unix.OpenTree(descriptor, "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err != nil {
			return runOnOpenFile(descriptor, func(file int) error { return runWriteBacks(socket, file, 0) })
		}
		defer unix.Close(clone)
		// The caller's descriptor would keep the mount busy too.
		if err := unix.Dup3(clone, descriptor, unix.O_CLOEXEC); err != nil {
			return err
		}
		return runOnOpenFile(clone, func(file int) error { return runWriteBacks(socket, file, 1) })
	})
}

func runWriteBacks(socket, file int, privateFlag byte) error {
	err := unix.SetsockoptTimeval(socket, unix.SOL_SOCKET, unix.SO_RCVTIMEO, new(unix.NsecToTimeval(writeBackIdleTimeout.Nanoseconds())))
	for packet := make([]byte, 1); err == nil; {
		if size, err := unix.Read(socket, packet); errors.Is(err, unix.EINTR) {
			continue
		} else if size != 1 {
			return err
		}
		if packet[0] == requestSync {
			err = unix.Fsync(file)
		} else {
			err = unix.SyncFileRange(file, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		}
		errno, _ := errors.AsType[syscall.Errno](err)
		var control []byte
		if packet[0] == requestProbe && privateFlag != 0 {
			control = unix.UnixRights(file)
		}
		err = unix.Sendmsg(socket, []byte{byte(errno), privateFlag}, control, nil, unix.MSG_NOSIGNAL)
	}
	return err
}
