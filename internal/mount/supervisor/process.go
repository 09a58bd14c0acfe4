package supervisor

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxBlockedNotifications bounds the threads that wait in the kernel, for each kind.
const maxBlockedNotifications = 256

// maxBlockedPageNotifications is maxBlockedNotifications for the kinds of which each fill or write can block one.
const maxBlockedPageNotifications = 8192

// daemonProcess is the supervisor's end of one daemon.
type daemonProcess struct {
	process    *os.Process
	socket     *net.UnixConn
	supervisor *supervisor
	// The limits are separate because a request that holds a directory lock may wait for a page drop,
	// and a READ for a store or for the calls that lower a size.
	entrySlots      chan struct{}
	pageSlots       chan struct{}
	storeSlots      chan struct{}
	rangeSlots      chan struct{}
	reloadSlots     chan struct{}
	sizeReloadSlots chan struct{}
	sizeCheckSlots  chan struct{}
	lockSlots       chan struct{}
	probeSlots      chan struct{}
	writeBackSlots  chan struct{}
	parentSlots     chan struct{}
	walkSlots       chan struct{}
	// ready and exited each deliver one value.
	ready  chan struct{}
	exited chan error
}

// newSelfCommand returns a command that runs the executable of this process, even if its file has been replaced.
func newSelfCommand(arguments []string) *exec.Cmd {
	command := exec.Command("/proc/self/exe", arguments...)
	command.Args[0] = os.Args[0]
	return command
}

// restoreProcessName replaces the name "exe" that a process started by newSelfCommand has.
func restoreProcessName() {
	_ = os.WriteFile("/proc/self/comm", []byte(subtype), 0) // Only process listings depend on it.
}

func (supervisor *supervisor) startDaemon() (*daemonProcess, error) {
	socket, remoteSocket, err := newSocketPair()
	if err != nil {
		return nil, err
	}
	defer remoteSocket.Close()
	command := newSelfCommand(supervisor.options.DaemonArguments)
	command.Dir = "/"
	command.Stderr = os.Stderr
	command.ExtraFiles = []*os.File{supervisor.mount.daemonDevice, supervisor.table.file, remoteSocket, supervisor.table.Locks.file}
	if err := command.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start the mount daemon: %w", err), socket.Close())
	}
	daemon := &daemonProcess{
		process:         command.Process,
		socket:          socket,
		supervisor:      supervisor,
		entrySlots:      make(chan struct{}, maxBlockedNotifications),
		pageSlots:       make(chan struct{}, maxBlockedNotifications),
		storeSlots:      make(chan struct{}, maxBlockedPageNotifications),
		rangeSlots:      make(chan struct{}, maxBlockedPageNotifications),
		reloadSlots:     make(chan struct{}, maxBlockedNotifications),
		sizeReloadSlots: make(chan struct{}, maxBlockedNotifications),
		sizeCheckSlots:  make(chan struct{}, maxBlockedNotifications),
		lockSlots:       make(chan struct{}, maxBlockedNotifications),
		probeSlots:      make(chan struct{}, maxBlockedNotifications),
		writeBackSlots:  make(chan struct{}, maxBlockedNotifications),
		parentSlots:     make(chan struct{}, maxBlockedNotifications),
		walkSlots:       make(chan struct{}, maxBlockedNotifications),
		ready:           make(chan struct{}, 1),
		exited:          make(chan error, 1),
	}
	go func() {
		failure := daemon.serveMessages()
		err := command.Wait()
		_ = socket.Close()
		if failure == nil && err != nil {
			failure = fmt.Errorf("mount daemon: %w", err)
		}
		daemon.exited <- failure
	}()
	return daemon, nil
}

// serveMessages returns when the daemon closes its socket, with the failure that it reported.
func (daemon *daemonProcess) serveMessages() (failure error) {
	receiveMessages(daemon.socket, func(request message) {
		switch request.Kind {
		case kindReady:
			daemon.ready <- struct{}{}
		case kindScan:
			daemon.supervisor.watchdog.wake()
		case kindFailure:
			failure = errors.New(request.text)
		case kindDropPages:
			go daemon.runNotification(request.ID, daemon.pageSlots, func() error {
				return daemon.supervisor.notifier.DropPages(request.NodeID, 0, 0)
			})
		case kindDropRange, kindStartRangeDrop:
			go daemon.runNotification(request.ID, daemon.rangeSlots, func() error { return daemon.dropRange(request.messageHeader) })
		case kindWaitForExpiryDrops:
			go func() {
				daemon.supervisor.watchdog.waitForDrops(request.NodeID)
				daemon.sendResult(request.ID, nil)
			}()
		case kindRaiseSize:
			go daemon.runNotification(request.ID, daemon.storeSlots, func() error {
				return daemon.supervisor.notifier.RaiseSize(request.NodeID, request.Size, func() { daemon.sendResult(request.ID, nil) })
			})
		case kindReloadPermissions:
			go daemon.runInodeCall(request, daemon.reloadSlots, reloadPermissions)
		case kindReloadAttributes:
			go daemon.runInodeCall(request, daemon.sizeReloadSlots, reloadAttributes)
		case kindCheckSize:
			go daemon.runInodeCall(request, daemon.sizeCheckSlots, func(descriptor int) error { return checkSize(descriptor, request.Size) })
		case kindWaitForInodeLock:
			go daemon.runInodeCall(request, daemon.lockSlots, waitForInodeLock)
		case kindCheckParent:
			go daemon.runNotification(request.ID, daemon.parentSlots, func() error {
				return daemon.supervisor.mount.checkParent(request.NodeID, request.ParentID)
			})
		case kindWalkPath:
			go daemon.walkPath(request)
		case kindServeWriteBacks:
			for _, socket := range request.descriptors {
				go daemon.serveWriteBacks(request.getTarget(), socket)
			}
		case kindProbeSharedLock:
			go daemon.probeSharedLock(request)
		default:
			go daemon.runNotification(request.ID, daemon.entrySlots, func() error {
				return daemon.supervisor.notifier.InvalidateEntry(request.NodeID, request.text, request.Kind == kindExpireEntry)
			})
		}
	})
	return failure
}

func (daemon *daemonProcess) dropRange(request messageHeader) error {
	drop := func() error {
		return daemon.supervisor.notifier.DropPages(request.NodeID, int64(request.Offset), int64(request.Size))
	}
	if request.Kind == kindDropRange {
		return drop()
	}
	return runWatched(func() { daemon.sendResult(request.ID, nil) }, drop)
}

// probeSharedLock waits for no slot, because the probes that hold them may wait for the lookup that needs this one.
func (daemon *daemonProcess) probeSharedLock(request message) {
	reportBusy := func() { daemon.sendResult(request.ID, unix.EBUSY) }
	select {
	case daemon.probeSlots <- struct{}{}:
		daemon.sendResult(request.ID, daemon.supervisor.mount.probeSharedLock(request.getTarget(), reportBusy))
		<-daemon.probeSlots
	default:
		reportBusy()
	}
}

func (daemon *daemonProcess) runInodeCall(request message, slots chan struct{}, call func(descriptor int) error) {
	daemon.runNotification(request.ID, slots, func() error {
		return daemon.supervisor.mount.runOnInode(request.getTarget(), func() { daemon.sendResult(request.ID, unix.EBUSY) }, call)
	})
}

func (daemon *daemonProcess) runNotification(id uint64, slots chan struct{}, notify func() error) {
	slots <- struct{}{}
	err := notify()
	<-slots
	daemon.sendResult(id, err)
}

func (daemon *daemonProcess) sendResult(id uint64, err error) {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	if err != nil && !isErrno {
		errno = unix.ENODEV
	}
	// Sending fails only if the daemon has exited.
	_ = sendMessage(daemon.socket, message{messageHeader: messageHeader{Kind: kindResult, ID: id, Errno: uint32(errno)}})
}

// stop asks the daemon to exit, also if it is paused, and kills it after killTimeout.
func (daemon *daemonProcess) stop() error {
	daemon.supervisor.table.layout.isStopping.Store(!daemon.supervisor.expectsSuccessor())
	_ = daemon.process.Signal(unix.SIGTERM)
	_ = daemon.process.Signal(unix.SIGCONT)
	select {
	case err := <-daemon.exited:
		return err
	case <-time.After(killTimeout):
		return daemon.kill()
	}
}

func (daemon *daemonProcess) kill() error {
	_ = daemon.process.Kill() // Fails only if the daemon has exited.
	return <-daemon.exited
}
