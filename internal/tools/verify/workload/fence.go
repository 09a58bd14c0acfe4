package workload

import (
	"os"
	"path"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// fenceRegisterCount is large enough for many pairs of shards to hold a lock and its register.
const fenceRegisterCount = 16

const (
	maxFenceHoldTime = 1500 * time.Millisecond
	// A value is the time of its write. One older than expiredHolderAge suggests that the last holder lost its session.
	expiredHolderAge = 5 * time.Second
)

// The fence workload holds many locks for long, so that a mount that loses its session has guarded changes
// in flight. A register is an extended attribute of a directory, which no mount buffers. Its lock file is in another.
var fenceDefinition = definition{
	files: mapToSize(listFenceLockFiles(), 0),
	newSteps: func() (steps []func(*client)) {
		for index, lockFile := range listFenceLockFiles() {
			steps = append(steps, func(c *client) { runFencedSection(c, lockFile, strconv.Itoa((5*index+3)%fenceRegisterCount)) })
		}
		return steps
	},
	audit: func(c *client) {
		for index := range fenceRegisterCount {
			c.readFencedRegister(strconv.Itoa(index), history.NoValue)
		}
	},
}

func listFenceLockFiles() (names []string) {
	for index := range fenceRegisterCount {
		names = append(names, path.Join(strconv.Itoa(index), "lock"))
	}
	return names
}

func (c *client) readFencedRegister(key string, lockID history.Value) *history.Operation {
	return c.call(history.Operation{Kind: history.Read, Key: key, LockID: lockID}, func(result *history.Result) error {
		return inspectExtendedAttribute(result, c.getPath(key))
	})
}

func runFencedSection(c *client, lockFile, key string) {
	var lock *os.File
	defer func() { _ = lock.Close() }() // Nothing is written through it.
	grant := c.call(history.Operation{Kind: history.LockExclusive, Key: key, Method: "flock"}, func(*history.Result) (err error) {
		if lock, err = os.Open(c.getPath(lockFile)); err != nil {
			return err
		}
		return setLock(lock, "flock", unix.Flock_t{Type: unix.F_WRLCK}, true)
	})
	if !grant.IsSuccessful() {
		c.sleepUpTo(2 * maxFenceHoldTime) // Otherwise the failures of so many goroutines would outnumber all results.
		return
	}
	first := c.readFencedRegister(key, grant.ID)
	if c.sleepUpTo(maxFenceHoldTime); !first.IsSuccessful() {
		return
	}
	if grant.End.Sub(history.Time(first.Result.GetValue())) > expiredHolderAge {
		c.sleep(maxFenceHoldTime) // A write now would hide one of the previous holder that is still on its way.
		if !c.readFencedRegister(key, grant.ID).IsSuccessful() {
			return
		}
	}
	operation := history.Operation{Kind: history.Write, Key: key, Value: history.Value(c.Clock.Now()), Previous: first.Result.GetValue(), LockID: grant.ID}
	c.call(operation, func(*history.Result) error { return setExtendedAttribute(c.getPath(key), operation.Value) })
}
