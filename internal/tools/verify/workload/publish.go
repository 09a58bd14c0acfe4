package workload

import (
	"errors"
	"os"
	"path"
	"time"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// The publish workload is the replace workload of a program that ignores the result of close, as shells and PHP do.
var publishDefinition = definition{
	directories: []string{"staging", remoteDirectory},
	files:       mapToSize(publishKeys, blockSize),
	newSteps:    listSteps(publishFile, publishFile, publishFile, readPublishedFile),
	audit:       func(c *client) { c.auditEach(publishKeys, auditFile) },
}

var publishKeys = []string{"public/a", "public/b", "public/c", "public/d", "public/e", "public/f"}

// The orders of the calls that follow the write.
const (
	methodCloseRename = "close, rename"
	methodCloseLink   = "close, link, rename"
	methodRenameClose = "rename, close"
)

func readPublishedFile(c *client) {
	c.sleepUpTo(registerReadDelay)
	c.readFile(chooseOne(c, publishKeys...), c.chooseReadMethod())
}

func publishFile(c *client) {
	c.sleepUpTo(registerWriteDelay)
	operation := history.Operation{
		Kind: history.Write, Key: chooseOne(c, publishKeys...), Value: c.generateValue(), Size: c.generateSize(), StoresData: true,
		Method: chooseOne(c, methodCloseRename, methodCloseRename, methodCloseLink, methodRenameClose),
	}
	temporary := c.getPath(chooseOne(c, "staging", remoteDirectory, path.Dir(operation.Key)), operation.Value.String())
	c.call(operation, func(result *history.Result) error {
		file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|chooseOne(c, os.O_EXCL, os.O_TRUNC), 0o644)
		if err != nil {
			return err
		}
		if err := writeContent(file, generateContent(operation.Value, operation.Size)); err != nil {
			return errors.Join(err, file.Close())
		}
		c.sleepUpTo(maxUnsavedTime)
		if operation.Method == methodRenameClose {
			return explainByClose(renamePath(temporary, c.getPath(operation.Key), 0), file.Close())
		}
		closeErr := file.Close()
		if closeErr != nil {
			c.waitForMount()
		}
		result.StepEnds = []history.Time{c.Clock.Now()}
		source := temporary
		if operation.Method == methodCloseLink {
			source += ".link"
			if err := os.Link(temporary, source); err != nil {
				return explainByClose(err, closeErr)
			}
		}
		return explainByClose(renamePath(source, c.getPath(operation.Key), 0), closeErr)
	})
	c.readFile(operation.Key, MethodRead)
}

// explainByClose returns nil if err is nil, because the file must then be complete whatever close returned.
func explainByClose(err, closeErr error) error {
	if err == nil {
		return nil
	}
	return errors.Join(err, closeErr)
}

// waitForMount waits until the mount has a session again, so that the next call does not fail for the lack of one.
func (c *client) waitForMount() {
	const timeout = 20 * time.Second
	for start := c.Clock.Now(); c.ctx.Err() == nil && c.Clock.Now().Sub(start) < timeout; c.sleep(failureBackoff) {
		if _, err := listNames(c.directory); err == nil {
			return
		}
	}
}
