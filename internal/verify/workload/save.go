package workload

import (
	"os"
	"path"
	"time"

	"github.com/kivane/kivo/internal/verify/history"
)

// The save workload is the main job. Each worker saves new files in a directory
// of its own, named by slot. Other workers probe those names before, during and
// after the save, so missing names get cached.
var saveDefinition = definition{
	newSteps: func() []func(*client) { return []func(*client){newSaveStep(), newProbeStep()} },
	audit: func(c *client) {
		for _, directory := range c.findNames(".") {
			c.auditEach(c.findNames(directory), func(c *client, name string) {
				c.readFile(path.Join(directory, name), methodRead)
			})
		}
	},
}

const (
	savePeriod = 250 * time.Millisecond
	// A large save spans several chunks of the largest size.
	largeSaveSize   = 10 << 20
	largeSaveChance = 0.002
)

func newSaveStep() func(*client) {
	hasDirectory := false
	return func(c *client) {
		if !hasDirectory {
			hasDirectory = c.stageFile(c.Name, func(path string) error { return os.MkdirAll(path, 0o755) })
			return
		}
		slot := c.waitForNextSlot(savePeriod)
		if c.ctx.Err() != nil {
			return
		}
		operation := history.Operation{
			Kind: history.Write, Key: path.Join(c.Name, formatSlot(slot)), Value: c.generateValue(), Size: c.generateSize(),
			Method: chooseOne(c, methodClose, methodClose, methodClose, methodClose, methodClose, methodFsync, methodFsync, "delayed"),
		}
		if c.drawChance(largeSaveChance) {
			operation.Size = (largeSaveSize/2 + c.random.Int64N(largeSaveSize/2)) / blockSize * blockSize
		}
		content := generateContent(operation.Value, operation.Size)
		c.writeFile(operation, operation.Key, os.O_CREATE|os.O_TRUNC, func(file *os.File) error {
			if operation.Method == "delayed" {
				// The first half is unsynced long enough for a background commit or a fault.
				if err := writeContent(file, content[:len(content)/2]); err != nil {
					return err
				}
				content = content[len(content)/2:]
				c.sleepUpTo(1500 * time.Millisecond)
			}
			return writeContent(file, content)
		})
	}
}

func newProbeStep() func(*client) {
	var directories []string
	return func(c *client) {
		c.sleepUpTo(100 * time.Millisecond)
		if len(directories) == 0 || c.drawChance(0.1) {
			directories = c.findNames(".")
			return
		}
		slot := c.getSlot(savePeriod) + 1 - c.random.Int64N(chooseOne[int64](c, 3, 3, 3, 200))
		key := path.Join(chooseOne(c, directories...), formatSlot(slot))
		if c.drawChance(0.3) {
			c.statName(key)
		} else {
			c.readFile(key, c.chooseReadMethod())
		}
	}
}
