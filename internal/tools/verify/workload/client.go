package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

const (
	// failureBackoff limits the number of operations with unknown outcome.
	failureBackoff = 300 * time.Millisecond
	// valueBits keeps a Value valid as an mtime in nanoseconds.
	valueBits = 60

	methodClose = "close"
	methodFsync = history.MethodFsync
)

// client issues the operations of one goroutine, one at a time, and records them.
type client struct {
	*worker
	ctx      context.Context
	workload history.Workload
	random   *rand.Rand
	// directory is the workload's directory, valid during one step.
	directory string
	// renames are those of the current operation.
	renames []history.Rename
}

// runStep calls step with directory resolved through a descriptor of the mount
// point, so that a step which races with an unmount gets errors and never
// mistakes the directory under the mount for the volume.
func (c *client) runStep(step func(*client)) {
	root, isMounted, err := openRoot(c.Mount.Path)
	if err == nil {
		defer func() { _ = root.Close() }()
		if c.Mount.IsMountPoint && !isMounted {
			err = fmt.Errorf("%s is not mounted", c.Mount.Path)
		}
	}
	if err != nil {
		c.callOnce(history.Operation{Kind: history.Browse, Key: "."}, func(*history.Result) error { return err })
		return
	}
	c.directory = filepath.Join(GetDescriptorPath(root), c.RunDirectory, string(c.workload))
	step(c)
}

// call runs and records one operation. During the audit it repeats a failed operation, so that the other checks get a result.
// The availability check reports each such failure. A refused read is not repeated, because it may be permanent.
func (c *client) call(operation history.Operation, run func(*history.Result) error) *history.Operation {
	for {
		if recorded := c.callOnce(operation, run); recorded.IsCompleted() || !c.IsAudit || c.ctx.Err() != nil || recorded.IsRefusedRead() {
			return recorded
		}
	}
}

func (c *client) callOnce(operation history.Operation, run func(*history.Result) error) *history.Operation {
	operation.ID, operation.Workload, operation.IsAudit = c.generateValue(), c.workload, c.IsAudit
	operation.Mount, operation.Region = c.Mount.Name, c.Mount.Region
	operation.Start, operation.Outcome = c.Clock.Now(), history.Pending
	c.record(&operation)

	var result history.Result
	c.renames = nil
	err := run(&result)
	operation.End = c.Clock.Now()
	if err == nil {
		operation.Outcome, operation.Result = history.Completed, result
	} else {
		operation.Outcome, operation.Error = history.Failed, err.Error()
		operation.Result.StepEnds = result.StepEnds
	}
	operation.Result.Renames = c.renames
	c.record(&operation)
	if err != nil {
		c.sleep(failureBackoff)
	}
	return &operation
}

// renamePath adds a rename between two directories to the result of the current operation.
func (c *client) renamePath(source, destination string, flags uint) error {
	start := c.Clock.Now()
	err := renamePath(source, destination, flags)
	if filepath.Dir(source) != filepath.Dir(destination) {
		c.renames = append(c.renames, history.Rename{Start: start, End: c.Clock.Now(), IsSuccessful: err == nil})
	}
	return err
}

func (c *client) getPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

func (c *client) generateValue() history.Value {
	return history.InitialValue + 1 + history.Value(c.random.Uint64N(1<<valueBits))
}

// generateSize draws mostly inline and small-chunk sizes, and sometimes the largest.
func (c *client) generateSize() int64 {
	limit := 4 << 10
	switch percentile := c.random.IntN(100); {
	case percentile >= 99:
		return maxContentSize
	case percentile >= 90:
		limit = 400 << 10
	case percentile >= 40:
		limit = 32 << 10
	}
	return int64(1+c.random.IntN(limit/blockSize)) * blockSize
}

func (c *client) drawChance(probability float64) bool { return c.random.Float64() < probability }

func chooseOne[T any](c *client, options ...T) T { return options[c.random.IntN(len(options))] }

func (c *client) chooseReadMethod() string {
	return chooseOne(c, MethodRead, MethodRead, MethodMmap, MethodSendfile)
}

func (c *client) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-c.ctx.Done():
	}
}

func (c *client) sleepUpTo(limit time.Duration) {
	c.sleep(time.Duration(c.random.Int64N(int64(limit))))
}

// getSlot numbers the current period. Slots let workers on any host choose the
// same new name at the same time without communicating.
func (c *client) getSlot(period time.Duration) int64 { return int64(c.Clock.Now()) / int64(period) }

// waitForNextSlot sleeps until the next period begins, and returns its slot.
func (c *client) waitForNextSlot(period time.Duration) int64 {
	slot := c.getSlot(period) + 1
	c.sleep(history.Time(slot * int64(period)).Sub(c.Clock.Now()))
	return slot
}

func formatSlot(slot int64) string { return strconv.FormatInt(slot, 10) }

// readFile records a read of the file called key.
func (c *client) readFile(key, method string) {
	c.call(history.Operation{Kind: history.Read, Key: key, Method: method}, func(result *history.Result) error {
		return inspectFile(result, c.getPath(key), method)
	})
}

// statName records an lstat of key.
func (c *client) statName(key string) {
	c.call(history.Operation{Kind: history.Stat, Key: key}, func(result *history.Result) error {
		return inspectName(result, c.getPath(key))
	})
}

// findNames lists a directory to choose further operations. Checks see only whether the listing succeeded.
func (c *client) findNames(directory string) (names []string) {
	c.call(history.Operation{Kind: history.Browse, Key: directory}, func(*history.Result) (err error) {
		names, err = listNames(c.getPath(directory))
		return err
	})
	return names
}

// writeFile records operation, which opens the file called name, calls write, and ends with
// close. With the method "fsync" it ends with fsync instead, and the file stays open a little longer.
func (c *client) writeFile(operation history.Operation, name string, flags int, write func(*os.File) error) {
	var file *os.File
	operation.StoresData = true
	c.call(operation, func(*history.Result) (err error) {
		if file, err = os.OpenFile(c.getPath(name), os.O_WRONLY|flags, 0o644); err != nil {
			return err
		}
		if err = write(file); err == nil && operation.Method == methodFsync {
			if err = file.Sync(); err == nil {
				return nil
			}
		}
		err, file = errors.Join(err, file.Close()), nil
		return err
	})
	if file != nil {
		c.sleepUpTo(400 * time.Millisecond)
		// Nothing is left to save, so only the availability check evaluates this call.
		c.callOnce(history.Operation{Kind: history.Browse, Key: operation.Key, Method: history.MethodCloseSaved}, func(*history.Result) error { return file.Close() })
	}
}

// stageFile calls save, which stores data under a temporary name, and reports whether it succeeded.
func (c *client) stageFile(name string, save func(path string) error) bool {
	return c.stage(history.Operation{Key: name, StoresData: true}, save)
}

// stageMetadata is stageFile for a change that stores no data.
func (c *client) stageMetadata(name string, change func(path string) error) bool {
	return c.stage(history.Operation{Key: name}, change)
}

func (c *client) stage(operation history.Operation, change func(path string) error) bool {
	operation.Kind = history.Stage
	return c.call(operation, func(*history.Result) error { return change(c.getPath(operation.Key)) }).IsSuccessful()
}
