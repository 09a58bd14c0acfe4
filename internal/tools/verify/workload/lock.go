package workload

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// lockedRegister is a file that is read and rewritten only under a lock. The
// lock is on the same file, or on one in another directory.
type lockedRegister struct {
	key, lockFile string
	size          int64
	// methods are the types of lock that exclude each other on lockFile.
	methods []string
}

const probeDirectory = "probe"

var lockedRegisters = []lockedRegister{
	{"data/flock", "data/flock", 2 << 10, []string{"flock"}},
	{"data/flock-guarded", remoteDirectory + "/flock", 16 << 10, []string{"flock"}},
	{"data/fcntl", "data/fcntl", 16 << 10, []string{"posix", "ofd"}},
	{"data/fcntl-guarded", "locks/fcntl", 2 << 10, []string{"posix", "ofd"}},
}

// In the lock workload each worker repeats open, lock, read, write, unlock on
// every register. One goroutine per register opens its files, because closing
// any descriptor releases the POSIX locks of the whole process.
var lockDefinition = definition{
	directories: []string{"data", "locks", probeDirectory, remoteDirectory},
	files:       listLockFiles(),
	newSteps: func() (steps []func(*client)) {
		for _, register := range lockedRegisters {
			steps = append(steps, register.runSection)
		}
		return steps
	},
	audit: func(c *client) {
		for _, register := range lockedRegisters {
			auditFile(c, register.key)
		}
	},
}

func listLockFiles() map[string]int64 {
	files := make(map[string]int64)
	for _, register := range lockedRegisters {
		files[register.lockFile], files[register.key] = register.size, register.size
	}
	return files
}

// drawRange returns the whole file, or a range around one byte, so that any two overlap.
func (c *client) drawRange(lockType int16) unix.Flock_t {
	const commonOffset = 3
	if c.drawChance(0.3) {
		return unix.Flock_t{Type: lockType}
	}
	start := c.random.Int64N(commonOffset + 1)
	return unix.Flock_t{Type: lockType, Start: start, Len: commonOffset - start + 1 + c.random.Int64N(commonOffset)}
}

// setLock takes or releases a lock. The method "flock" ignores the range.
func setLock(file *os.File, method string, lock unix.Flock_t, shouldWait bool) error {
	posixCommand, ofdCommand, flockFlags := unix.F_SETLK, unix.F_OFD_SETLK, unix.LOCK_NB
	if shouldWait {
		posixCommand, ofdCommand, flockFlags = unix.F_SETLKW, unix.F_OFD_SETLKW, 0
	}
	return os.NewSyscallError(method, retryInterrupted(func() error {
		switch method {
		case "posix":
			return unix.FcntlFlock(file.Fd(), posixCommand, &lock)
		case "ofd":
			return unix.FcntlFlock(file.Fd(), ofdCommand, &lock)
		default:
			modes := map[int16]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX, unix.F_UNLCK: unix.LOCK_UN}
			return unix.Flock(int(file.Fd()), modes[lock.Type]|flockFlags)
		}
	}))
}

// criticalSection is one acquisition of a lock, with the files that it uses.
type criticalSection struct {
	*client
	lockedRegister
	acquisition *history.Operation
	// lock and data are one descriptor if the register is its own lock file.
	lock, data *os.File
}

func (r lockedRegister) runSection(c *client) {
	c.sleepUpTo(800 * time.Millisecond)
	section := &criticalSection{client: c, lockedRegister: r}
	// Errors from these calls to Close matter only after a write, which closes its file itself.
	defer func() { _, _ = section.data.Close(), section.lock.Close() }()

	operation, lockType := history.Operation{Kind: history.LockExclusive, Key: r.key}, int16(unix.F_WRLCK)
	if c.drawChance(0.2) {
		operation.Kind, lockType = history.LockShared, unix.F_RDLCK
	}
	operation.Method = chooseOne(c, r.methods...)
	shouldWait := c.drawChance(0.7)
	section.acquisition = c.call(operation, func(result *history.Result) error {
		err := section.acquire(operation.Method, lockType, shouldWait)
		if !shouldWait {
			return expectErrno(result, err, unix.EAGAIN)
		}
		// POSIX deadlock detection treats a process as one thread, so it sees cycles among this worker's goroutines.
		return expectErrno(result, err, unix.EDEADLK)
	})
	if !section.acquisition.IsSuccessful() {
		return
	}
	read := section.read()
	if !read.IsSuccessful() {
		return
	}
	if c.drawChance(0.7) {
		section.waitOutFault()
	} else {
		c.sleepUpTo(150 * time.Millisecond)
	}
	if operation.Kind == history.LockShared {
		section.read()
	} else {
		section.write(read.Result.GetValue())
	}
}

// acquire opens both files first, so that only the lock can refresh their caches.
func (s *criticalSection) acquire(method string, lockType int16, shouldWait bool) (err error) {
	if s.lock, err = os.OpenFile(s.getPath(s.lockFile), os.O_RDWR, 0); err != nil {
		return err
	}
	if s.data = s.lock; s.key != s.lockFile {
		if s.data, err = os.OpenFile(s.getPath(s.key), os.O_RDWR, 0); err != nil {
			return err
		}
	}
	if _, err := s.data.ReadAt(make([]byte, blockSize), 0); err != nil {
		return err
	}
	return setLock(s.lock, method, s.drawRange(lockType), shouldWait)
}

func (s *criticalSection) read() *history.Operation {
	method := s.chooseReadMethod()
	return s.call(history.Operation{Kind: history.Read, Key: s.key, Method: method, LockID: s.acquisition.ID}, func(result *history.Result) error {
		data, err := ReadContent(s.data, method, 0)
		*result = inspectContent(data)
		return err
	})
}

// waitOutFault commits an unrelated change. If that stalls or fails, it waits
// until the mount works again, so that the next write of a holder that has lost
// its lock meets a new session. A write under the old one would fail anyway.
func (s *criticalSection) waitOutFault() {
	const stallThreshold, waitLimit, settleTime = 5 * time.Second, 25 * time.Second, 2 * time.Second
	probe := s.call(history.Operation{Kind: history.Stage, Key: probeDirectory}, func(*history.Result) error {
		return setModificationTime(s.getPath(probeDirectory), s.generateValue())
	})
	if probe.IsCompleted() && probe.End.Sub(probe.Start) < stallThreshold {
		return
	}
	for s.ctx.Err() == nil && s.Clock.Now().Sub(probe.Start) < waitLimit {
		if s.findNames("data") != nil {
			break
		}
	}
	s.sleep(settleTime)
}

// write stores a new value and releases the lock. With history.MethodUnlock the
// file is closed only after the next holder may have read it.
func (s *criticalSection) write(previous history.Value) {
	operation := history.Operation{
		Kind: history.Write, Key: s.key, Value: s.generateValue(), Size: s.size, Previous: previous, LockID: s.acquisition.ID,
		Method: chooseOne(s.client, methodFsync, methodClose, history.MethodUnlock, history.MethodUnlock), StoresData: true,
	}
	s.call(operation, func(*history.Result) error {
		if _, err := s.data.WriteAt(generateContent(operation.Value, s.size), 0); err != nil {
			return err
		}
		s.sleepUpTo(150 * time.Millisecond)
		var err error
		if operation.Method == methodFsync {
			err = s.data.Sync()
		}
		if operation.Method != methodClose {
			err = errors.Join(err, setLock(s.lock, s.acquisition.Method, unix.Flock_t{Type: unix.F_UNLCK}, true))
			s.sleepUpTo(300 * time.Millisecond)
		}
		return errors.Join(err, s.data.Close())
	})
}
