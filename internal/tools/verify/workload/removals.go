package workload

import (
	"cmp"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

const removalPeriod = time.Second

// In the removals workload one worker saves a file in a new directory while
// others remove that directory, or rename an empty one over it. One side must fail.
var removalsDefinition = definition{
	directories: []string{"targets", "sources"},
	newSteps:    listSteps(saveInDirectory, removeDirectory),
	audit: func(c *client) {
		c.auditEach(c.findNames("targets"), func(c *client, name string) {
			directory := path.Join("targets", name)
			for _, file := range c.findNames(directory) {
				auditFile(c, path.Join(directory, file))
			}
		})
	},
}

func saveInDirectory(c *client) {
	slot := c.waitForNextSlot(removalPeriod)
	directory := path.Join("targets", c.Name+"-"+formatSlot(slot))
	if c.ctx.Err() != nil || !c.stageMetadata(directory, func(path string) error { return os.Mkdir(path, 0o755) }) {
		return
	}
	c.sleepUpTo(removalPeriod / 2)
	operation := history.Operation{Kind: history.Write, Key: path.Join(directory, "file"), Value: c.generateValue(), Size: c.generateSize(), StoresData: true}
	c.call(operation, func(result *history.Result) error {
		file, err := os.OpenFile(c.getPath(operation.Key), os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return expectErrno(result, err, unix.ENOENT)
		}
		err = writeContent(file, generateContent(operation.Value, operation.Size))
		return cmp.Or(err, file.Close())
	})
}

func (c *client) findNamesWithSuffix(directory, suffix string) []string {
	return slices.DeleteFunc(c.findNames(directory), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func removeDirectory(c *client) {
	slot := c.waitForNextSlot(removalPeriod)
	c.sleepUpTo(removalPeriod / 2)
	names := c.findNamesWithSuffix("targets", "-"+formatSlot(slot))
	if len(names) == 0 {
		return
	}
	directory := path.Join("targets", chooseOne(c, names...))
	target, source := c.getPath(directory), c.getPath("sources", c.generateValue().String())
	c.call(history.Operation{Kind: history.Stage, Key: directory, Method: history.MethodRemove}, func(result *history.Result) error {
		if c.drawChance(0.7) {
			return expectErrno(result, retryInterrupted(func() error { return unix.Rmdir(target) }), unix.ENOENT, unix.ENOTEMPTY)
		}
		if err := os.Mkdir(source, 0o755); err != nil {
			return err
		}
		return expectErrno(result, c.renamePath(source, target, 0), unix.ENOTEMPTY)
	})
	c.sleepUpTo(removalPeriod / 2)
	c.readFile(path.Join(directory, "file"), MethodRead)
}
