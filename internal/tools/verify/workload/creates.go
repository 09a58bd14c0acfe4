package workload

import (
	"errors"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

const createPeriod = time.Second

// In the creates workload each worker makes a directory for the next slot, which its region then owns. At the start of that slot it
// creates a name there without O_EXCL, while other workers create, remove and look up that name. Such a create takes effect by the
// return of its close, fsync or lock.
var createsDefinition = definition{
	directories: []string{"targets", "sources", remoteDirectory},
	newSteps:    listSteps(createInOwnDirectory, raceWithCreate),
	audit: func(c *client) {
		c.auditEach(c.findNames("targets"), func(c *client, name string) { c.statName(path.Join("targets", name, "file")) })
	},
}

func createInOwnDirectory(c *client) {
	directory := path.Join("targets", c.Name+"-"+formatSlot(c.getSlot(createPeriod)+1))
	isMade := c.stageMetadata(directory, func(path string) error { return os.MkdirAll(path, 0o755) })
	if c.waitForNextSlot(createPeriod); isMade && c.ctx.Err() == nil {
		c.createPlainName(path.Join(directory, "file"))
		c.statName(path.Join(directory, "file"))
	}
}

func (c *client) createPlainName(key string) {
	var file *os.File
	lastCall := chooseOne(c, methodClose, methodFsync, "flock")
	operation := history.Operation{Kind: history.Create, Key: key, Type: history.Regular, Method: history.MethodPlainPrefix + lastCall}
	c.call(operation, func(*history.Result) (err error) {
		if file, err = os.OpenFile(c.getPath(key), chooseOne(c, os.O_WRONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR|os.O_TRUNC)|os.O_CREATE, 0o644); err != nil {
			return err
		}
		switch lastCall {
		case methodFsync:
			err = file.Sync()
		case "flock":
			err = retryInterrupted(func() error { return unix.Flock(int(file.Fd()), unix.LOCK_SH) })
		}
		if err != nil || lastCall == methodClose {
			err, file = errors.Join(err, file.Close()), nil
		}
		return err
	})
	if file != nil {
		c.sleepUpTo(100 * time.Millisecond)
		_ = file.Close() // The create has taken effect without it.
	}
}

func raceWithCreate(c *client) {
	c.sleepUpTo(createPeriod / 2)
	directories := c.findNamesWithSuffix("targets", "-"+formatSlot(c.getSlot(createPeriod)+1))
	if c.waitForNextSlot(createPeriod); len(directories) == 0 || c.ctx.Err() != nil {
		return
	}
	key := path.Join("targets", chooseOne(c, directories...), "file")
	c.sleepUpTo(chooseOne(c, time.Millisecond, 50*time.Millisecond))
	switch method := chooseOne(c, "plain", "plain", "open", "link", "unlink", "stat"); method {
	case "plain":
		c.createPlainName(key)
	case "unlink":
		c.removeName(key, history.Regular, unix.Unlink)
	case "stat":
	default:
		c.createName(key, history.Regular, method)
	}
	c.statName(key)
}
