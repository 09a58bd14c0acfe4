package workload

import (
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

const (
	exclusivePeriod = 400 * time.Millisecond
	// namePeriod limits the number of operations on one name, and with it the cost of checking them.
	namePeriod = 3 * time.Second
)

// In the exclusive workload all workers create the same new name with O_EXCL at the same moment.
var exclusiveDefinition = definition{
	newSteps: listSteps(func(c *client) {
		key := formatSlot(c.waitForNextSlot(exclusivePeriod))
		if c.ctx.Err() == nil {
			c.createName(key, history.Regular, "open")
			c.statName(formatSlot(c.getSlot(exclusivePeriod) + 1 - c.random.Int64N(chooseOne[int64](c, 3, 100))))
		}
	}),
	audit: func(c *client) { c.auditNames(".") },
}

// In the names workload all workers create, remove, look up and list the same name.
var namesDefinition = definition{
	directories: []string{history.SharedNameDirectory, "idle", "sources", remoteDirectory},
	newSteps:    func() []func(*client) { return []func(*client){newChangeNameStep(), observeName} },
	audit:       func(c *client) { c.auditEach([]string{history.SharedNameDirectory, "idle"}, (*client).auditNames) },
}

func (c *client) auditNames(directory string) {
	c.auditEach(c.findNames(directory), func(c *client, name string) { c.statName(path.Join(directory, name)) })
}

func getSharedName(slot int64) string {
	return path.Join(history.SharedNameDirectory, formatSlot(slot))
}

func (c *client) getIdleName() string { return idlePrefix + formatSlot(c.getSlot(4*idlePeriod)) }

// newChangeNameStep returns a step that leaves a name alone after a failure on
// it. Each operation with unknown outcome doubles the checker's search.
func newChangeNameStep() func(*client) {
	hasFailed := make(map[string]bool)
	return func(c *client) {
		c.sleepUpTo(400 * time.Millisecond)
		key := getSharedName(c.getSlot(namePeriod))
		if c.mayWriteIdleKeys() {
			key = c.getIdleName()
		}
		if !hasFailed[key] && !c.changeName(key) {
			hasFailed[key] = true
		}
	}
}

// changeName creates or removes key, and reports whether the outcome is known.
func (c *client) changeName(key string) bool {
	switch method := chooseOne(c, "open", "link", "rename", "mkdir", "symlink", "unlink", "unlink", "unlink", "rmdir", "rmdir"); method {
	case "mkdir":
		return c.createName(key, history.Directory, method)
	case "symlink":
		return c.createName(key, history.Symlink, method)
	case "unlink":
		return c.removeName(key, history.Regular, unix.Unlink)
	case "rmdir":
		return c.removeName(key, history.Directory, unix.Rmdir)
	default:
		return c.createName(key, history.Regular, method)
	}
}

func (c *client) createName(key string, fileType history.FileType, method string) bool {
	source := path.Join(chooseOne(c, "sources", remoteDirectory), c.generateValue().String())
	if method == "link" || method == "rename" {
		if !c.stageMetadata(source, func(path string) error { return saveFile(path, os.O_CREATE, nil) }) {
			return false
		}
	}
	var file *os.File
	operation := history.Operation{Kind: history.Create, Key: key, Type: fileType, Method: method}
	isCompleted := c.call(operation, func(result *history.Result) (err error) {
		switch target := c.getPath(key); method {
		case "open":
			file, err = os.OpenFile(target, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		case "link":
			err = os.Link(c.getPath(source), target)
		case "rename":
			err = c.renamePath(c.getPath(source), target, unix.RENAME_NOREPLACE)
		case "mkdir":
			err = os.Mkdir(target, 0o755)
		case "symlink":
			err = os.Symlink("target", target)
		}
		return expectErrno(result, err, unix.EEXIST)
	}).IsCompleted()
	if file != nil {
		// The create must be durable without close, whose result is therefore not part of the operation.
		c.sleepUpTo(100 * time.Millisecond)
		_ = file.Close()
	}
	return isCompleted
}

func (c *client) removeName(key string, fileType history.FileType, remove func(path string) error) bool {
	return c.call(history.Operation{Kind: history.Remove, Key: key, Type: fileType}, func(result *history.Result) error {
		err := retryInterrupted(func() error { return remove(c.getPath(key)) })
		return expectErrno(result, err, unix.ENOENT, unix.EISDIR, unix.ENOTDIR)
	}).IsCompleted()
}

func observeName(c *client) {
	c.sleepUpTo(150 * time.Millisecond)
	key := getSharedName(c.getSlot(namePeriod) - chooseOne[int64](c, 0, 0, 0, 1, 10))
	if c.drawChance(0.3) {
		key = c.getIdleName()
	}
	if c.drawChance(0.1) {
		// After several misses a mount may answer for all absent names of the directory at once.
		key = path.Join(path.Dir(key), c.generateValue().String())
	}
	if c.drawChance(0.7) {
		c.statName(key)
		return
	}
	c.call(history.Operation{Kind: history.List, Key: key}, func(result *history.Result) error {
		return inspectListing(result, c.getPath(key))
	})
}
