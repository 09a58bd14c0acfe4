package supervisor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Descriptors that a daemon inherits.
const (
	deviceDescriptor = 3 + iota
	tableDescriptor
	socketDescriptor
	lockRecordDescriptor
)

// maxMessageSize bounds a message between daemon and supervisor, in bytes. Longer text is truncated.
const maxMessageSize = 4096

type messageKind uint32

const (
	// The daemon serves requests.
	kindReady messageKind = iota + 1
	// The daemon exits because of the error in text.
	kindFailure
	// The daemon has set a page deadline before the next scan.
	kindScan
	// The daemon asks for a notification. Text is the name of an entry.
	kindDropPages
	kindDropRange
	kindStartRangeDrop
	kindRaiseSize
	kindRemoveEntry
	kindExpireEntry
	// The daemon waits for the drops that the watchdog has begun.
	kindWaitForExpiryDrops
	// The daemon asks for a system call on an inode. Text is its path.
	kindReloadPermissions
	kindReloadAttributes
	kindCheckSize
	kindWaitForInodeLock
	kindProbeSharedLock
	// The daemon asks whether the parent of a directory is ParentID.
	kindCheckParent
	// The daemon asks for a lookup of the path in text.
	kindWalkPath
	// The daemon passes a socket for the write-backs of an inode.
	kindServeWriteBacks
	// The supervisor has completed the notification with the same ID.
	kindResult
)

// message is one packet on the socket. Both ends run the same executable; the
// version in the [HandleTable] covers this format too.
type message struct {
	messageHeader
	text string
	// descriptors holds those that a received message has passed.
	descriptors []int
}

type messageHeader struct {
	Kind     messageKind
	Errno    uint32
	ID       uint64
	NodeID   uint64
	ParentID uint64
	ThreadID uint32
	Offset   uint64
	Size     uint64
}

func (request *message) getTarget() Target {
	return Target{request.NodeID, request.ThreadID, request.text}
}

func sendMessage(socket *net.UnixConn, outgoing message) error {
	data, err := binary.Append(nil, binary.NativeEndian, outgoing.messageHeader)
	if err != nil {
		return err
	}
	data = append(data, outgoing.text...)
	_, err = socket.Write(data[:min(len(data), maxMessageSize)])
	return err
}

// receiveMessages calls handle for each message until the socket is closed.
func receiveMessages(socket *net.UnixConn, handle func(message)) {
	buffer, control := make([]byte, maxMessageSize), unix.UnixRights(0)
	for {
		size, controlSize, _, _, err := socket.ReadMsgUnix(buffer, control)
		if err != nil {
			return
		}
		var incoming message
		headerSize, err := binary.Decode(buffer[:size], binary.NativeEndian, &incoming.messageHeader)
		if err != nil {
			return
		}
		incoming.text = string(buffer[headerSize:size])
		if rights, _ := unix.ParseSocketControlMessage(control[:controlSize]); len(rights) > 0 {
			incoming.descriptors, _ = unix.ParseUnixRights(&rights[0]) // No other control message is enabled.
		}
		handle(incoming)
	}
}

// newSocketPair returns a connected socket, and its peer for a child process.
func newSocketPair() (*net.UnixConn, *os.File, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("create a socket pair: %w", err)
	}
	remote := os.NewFile(uintptr(descriptors[1]), "socket")
	local, err := adoptSocket(descriptors[0])
	if err != nil {
		return nil, nil, errors.Join(err, remote.Close())
	}
	return local, remote, nil
}

func adoptSocket(descriptor int) (*net.UnixConn, error) {
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	socket, isUnix := connection.(*net.UnixConn)
	if !isUnix {
		return nil, errors.Join(fmt.Errorf("descriptor %d is not a Unix socket", descriptor), connection.Close())
	}
	return socket, nil
}
