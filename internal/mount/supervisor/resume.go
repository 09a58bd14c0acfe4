package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/process/wait"
)

// A [Standby] starts the successor of a terminated supervisor on duplicates of its descriptors.
// The invariant is that at most one supervisor and one daemon use the table and the device.

// resumedVariable is set in the environment of a successor.
const resumedVariable = "KIVO_MOUNT_RESUMED"

// Descriptors that a successor inherits: its executable, followed by those of [State.Descriptors].
const (
	resumedExecutableDescriptor = 3 + iota
	resumedDeviceDescriptor
	resumedDaemonDeviceDescriptor
	resumedTableDescriptor
	resumedLockRecordDescriptor
)

const haltPollInterval = 5 * time.Millisecond

// resumeLayout is the part of the shared table that a successor needs. It is zero unless the mount is resumable.
type resumeLayout struct {
	// supervisor is the processIdentity of the current supervisor.
	supervisor   atomic.Uint64
	deviceNumber uint64
}

// IsResumable reports whether another supervisor may take over when the current one has exited.
func (table *HandleTable) IsResumable() bool { return table.layout.resume.supervisor.Load() != 0 }

// claimTable makes this process the supervisor of a resumable mount, and returns its predecessor.
func (supervisor *supervisor) claimTable() (predecessor processIdentity, err error) {
	if supervisor.identity, err = identifyProcess(os.Getpid()); err != nil {
		return 0, err
	}
	current := &supervisor.table.layout.resume.supervisor
	predecessor = processIdentity(current.Load())
	if predecessor != 0 && !predecessor.isTerminated() || !current.CompareAndSwap(uint64(predecessor), uint64(supervisor.identity)) {
		return 0, fmt.Errorf("process %d supervises the mount already", processIdentity(current.Load()).getPID())
	}
	return predecessor, nil
}

// registerDaemon precedes a daemon's first use of the table. A successor first claims the table and then lists the daemons,
// so either it finds this one, or this one finds that its supervisor has been replaced.
func (table *HandleTable) registerDaemon() error {
	if err := table.Locks.markServed(); err != nil {
		return fmt.Errorf("lock the lock record: %w", err)
	}
	if table.IsResumable() && processIdentity(table.layout.resume.supervisor.Load()).getPID() != os.Getppid() {
		return ErrDetached
	}
	return nil
}

// adoptMount takes the place of createMount in a successor.
func (supervisor *supervisor) adoptMount() error {
	_ = os.Unsetenv(resumedVariable)
	restoreProcessName()
	for descriptor := resumedExecutableDescriptor; descriptor <= resumedLockRecordDescriptor; descriptor++ {
		syscall.CloseOnExec(descriptor)
	}
	daemonDevice, err := newUnpolledFile(resumedDaemonDeviceDescriptor)
	if err != nil {
		return err
	}
	locks := &LockRecord{os.NewFile(resumedLockRecordDescriptor, lockRecordName)}
	table, err := mapHandleTable(os.NewFile(resumedTableDescriptor, tableName), locks)
	if err != nil {
		return err
	}
	supervisor.table, supervisor.wasReady, supervisor.readyTime = table, true, time.Now()
	supervisor.mount = &kernelMount{
		path:         supervisor.options.MountPoint,
		device:       os.NewFile(resumedDeviceDescriptor, devicePath),
		daemonDevice: daemonDevice,
		deviceNumber: table.layout.resume.deviceNumber,
	}
	if supervisor.predecessor, err = supervisor.claimTable(); err != nil {
		return errors.Join(err, supervisor.mount.closeDevices(), table.Close())
	}
	return nil
}

// newUnpolledFile returns a file for a non-blocking descriptor of the device. os.NewFile would add that to the runtime's poller, which
// every request would then wake up. So it receives a blocking descriptor, which the device replaces afterwards.
func newUnpolledFile(descriptor int) (*os.File, error) {
	file, err := openDevice(devicePath)
	if err != nil {
		return nil, err
	}
	return file, errors.Join(unix.Dup3(descriptor, int(file.Fd()), unix.O_CLOEXEC), unix.Close(descriptor))
}

// replacePredecessor returns when the previous supervisor and its daemon have halted. The watchdog must be running.
func (supervisor *supervisor) replacePredecessor(ctx context.Context) error {
	supervisor.options.Logger.Warn("mount supervisor exited; resuming its mount", "previous_pid", supervisor.predecessor.getPID())
	for !supervisor.predecessor.isHalted() {
		if err := wait.Sleep(ctx, haltPollInterval); err != nil {
			return err
		}
	}
	// A standby that starts later needs this state, even if no daemon becomes ready.
	previous, _ := ReadState(supervisor.options.StateFile)
	if err := supervisor.publishState(previous.DaemonPID); err != nil {
		supervisor.options.Logger.Error("the state file is outdated", "error", err)
	}
	daemonPIDs, err := supervisor.table.Locks.listDaemons(0, 1<<processIDBits)
	if err != nil {
		return fmt.Errorf("list the daemons of the mount: %w", err)
	}
	for _, pid := range daemonPIDs {
		if err := supervisor.stopOrphanedDaemon(ctx, pid); err != nil {
			return err
		}
	}
	supervisor.cleanUpAfterDaemon()
	return nil
}

// stopOrphanedDaemon is [daemonProcess.stop] for a daemon that is no child of this process.
func (supervisor *supervisor) stopOrphanedDaemon(ctx context.Context, pid int) error {
	daemon, err := identifyProcess(pid)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The ID may have been reused since it was listed.
	if holders, err := supervisor.table.Locks.listDaemons(pid, pid+1); err != nil || len(holders) == 0 {
		return err
	}
	daemon.sendSignal(unix.SIGTERM)
	daemon.sendSignal(unix.SIGCONT)
	for killTimer := time.After(killTimeout); !daemon.isHalted(); {
		select {
		case <-time.After(haltPollInterval):
		case <-killTimer:
			daemon.sendSignal(unix.SIGKILL)
		case <-supervisor.watchdog.stuck:
			daemon.sendSignal(unix.SIGKILL)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
