package workload

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// maxUnsavedTime is the longest sleep between a change and its close. Faults extend it past the lease and the session.
const maxUnsavedTime = 1500 * time.Millisecond

// In the ordering workload workers change one register of a file through a descriptor, and close that only
// after others have made later changes. The ranges of one file are separate registers, so a close that
// succeeds although its change was dropped shows too.
var orderingDefinition = definition{
	directories: []string{"busy", "quiet"},
	files:       map[string]int64{"busy/truncated": blockSize, "busy/mtime": 0, "busy/size": 0},
	prepare:     prepareRanges,
	newSteps:    listSteps(append(listRegisterSteps(orderingKeys, changeAndCloseLate, readOrderedKey), changeAndCloseLate)...),
	audit:       func(c *client) { c.auditEach(orderingKeys, readOrderedKey) },
}

var orderingKeys = append([]string{"busy/truncated", "busy/mtime", "busy/size"}, rangeKeys...)

func readOrderedKey(c *client, key string) {
	switch {
	case slices.Contains(rangeKeys, key):
		readRange(c, key)
	case isTruncated(key):
		c.readFile(key, MethodRead)
	default:
		readAttribute(c, key)
	}
}

func changeAndCloseLate(c *client) {
	operation := history.Operation{Kind: history.Write, Key: c.chooseWriteKey(orderingKeys), Value: c.generateValue()}
	name, flags, offset := operation.Key, os.O_WRONLY, int64(0)
	switch {
	case slices.Contains(rangeKeys, name):
		name, offset, operation.Size = locateRange(name)
	case isTruncated(name):
		flags, operation.Size = flags|os.O_TRUNC, c.generateSize()
	case isSize(name):
		operation.Value %= maxSparseSize
	}
	operation.StoresData = operation.Size > 0
	change := func(file *os.File) error {
		switch {
		case operation.StoresData:
			_, err := file.WriteAt(generateContent(operation.Value, operation.Size), offset)
			return err
		case isSize(name):
			return file.Truncate(int64(operation.Value))
		}
		times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(int64(operation.Value))}
		return os.NewSyscallError("futimens", retryInterrupted(func() error { return unix.UtimesNanoAt(int(file.Fd()), "", times, unix.AT_EMPTY_PATH) }))
	}
	c.call(operation, func(result *history.Result) error {
		file, err := os.OpenFile(c.getPath(name), flags, 0)
		if err != nil {
			return err
		}
		if err = change(file); err == nil {
			result.StepEnds = []history.Time{c.Clock.Now()}
			c.sleepUpTo(chooseOne(c, time.Millisecond, maxUnsavedTime))
		}
		return errors.Join(err, file.Close())
	})
}
