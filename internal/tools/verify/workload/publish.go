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
	directories: []string{"staging", "uploads", remoteDirectory},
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
	// The file has two parts, and the open of the second would create it again.
	methodCloseAppend = "close, append, rename"
)

func readPublishedFile(c *client) {
	c.sleepUpTo(registerReadDelay)
	c.readFile(chooseOne(c, publishKeys...), c.chooseReadMethod())
}

func publishFile(c *client) {
	c.sleepUpTo(registerWriteDelay)
	operation := history.Operation{
		Kind: history.Write, Key: chooseOne(c, publishKeys...), Value: c.generateValue(), Size: c.generateSize(), StoresData: true,
		Method: chooseOne(c, methodCloseRename, methodCloseRename, methodCloseAppend, methodCloseLink, methodRenameClose),
	}
	// Only the worker's region adds names to ownDirectory, so its replica can accept a create there.
	ownDirectory := path.Join("uploads", c.Name)
	temporary := c.getPath(chooseOne(c, "staging", remoteDirectory, path.Dir(operation.Key), ownDirectory, ownDirectory), operation.Value.String())
	content := generateContent(operation.Value, operation.Size)
	firstSize := len(content)
	if operation.Method == methodCloseAppend {
		firstSize /= 2
	}
	c.call(operation, func(result *history.Result) error {
		if err := os.MkdirAll(path.Dir(temporary), 0o755); err != nil {
			return err
		}
		file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|chooseOne(c, os.O_EXCL, os.O_TRUNC, os.O_TRUNC), 0o644)
		if err != nil {
			return err
		}
		if err := writeContent(file, content[:firstSize]); err != nil {
			return errors.Join(err, file.Close())
		}
		c.sleepUpTo(maxUnsavedTime)
		if operation.Method == methodRenameClose {
			return explainByClose(c.renamePath(temporary, c.getPath(operation.Key), 0), file.Close())
		}
		closeErr := file.Close()
		if closeErr != nil {
			c.waitForMount()
		}
		result.StepEnds = []history.Time{c.Clock.Now()}
		if operation.Method == methodCloseAppend {
			if err := saveFile(temporary, os.O_CREATE|os.O_APPEND, content[firstSize:]); err != nil {
				return explainByClose(err, closeErr)
			}
			result.StepEnds = append(result.StepEnds, c.Clock.Now())
		}
		source := temporary
		if operation.Method == methodCloseLink {
			source += ".link"
			if err := os.Link(temporary, source); err != nil {
				return explainByClose(err, closeErr)
			}
		}
		return explainByClose(c.renamePath(source, c.getPath(operation.Key), 0), closeErr)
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
