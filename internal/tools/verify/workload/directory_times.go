package workload

import (
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// The directory-times workload adds and removes the entries of a few directories, and reads their mtimes,
// as the import cache of Python does.
var directoryTimesDefinition = definition{
	directories: append([]string{"staging"}, timedDirectories...),
	newSteps:    listSteps(listRegisterSteps(timedDirectories, changeEntries, (*client).statStampedFile)...),
	audit:       func(c *client) { c.auditEach(timedDirectories, (*client).statStampedFile) },
}

var timedDirectories = []string{"busy/directory", "quiet/directory", "idle/directory"}

// changeEntries adds an entry and removes it again.
func changeEntries(c *client) {
	key, name := c.chooseWriteKey(timedDirectories), c.generateValue().String()
	entry, staged := c.getPath(key, name), c.getPath("staging", name)
	change := func(method string, run func() error) bool {
		isChanged := c.call(history.Operation{Kind: history.Write, Key: key, Method: method}, func(*history.Result) error { return run() }).IsSuccessful()
		c.statStampedFile(key)
		c.sleepUpTo(registerReadDelay)
		return isChanged
	}
	createFile := func(path string) error { return saveFile(path, os.O_CREATE, nil) }
	switch c.random.IntN(3) {
	case 0:
		if change("create", func() error { return createFile(entry) }) {
			change("unlink", func() error { return retryInterrupted(func() error { return unix.Unlink(entry) }) })
		}
	case 1:
		if change("mkdir", func() error { return os.Mkdir(entry, 0o755) }) {
			change("rmdir", func() error { return retryInterrupted(func() error { return unix.Rmdir(entry) }) })
		}
	default:
		if c.stageMetadata(path.Join("staging", name), createFile) && change("rename in", func() error { return c.renamePath(staged, entry, 0) }) {
			change("rename out", func() error { return c.renamePath(entry, staged, 0) })
		}
	}
}
