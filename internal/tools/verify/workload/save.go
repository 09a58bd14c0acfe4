package workload

import (
	"os"
	"path"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// The save workload is the main job.
var saveDefinition = newSaveDefinition(savePeriod, writeNewFile, func(c *client, key string) { c.readFile(key, c.chooseReadMethod()) })

const (
	savePeriod = 250 * time.Millisecond
	// A large save spans several chunks of the largest size.
	largeSaveSize   = 10 << 20
	largeSaveChance = 0.002
)

// newSaveDefinition returns a workload in which each worker writes new files in
// a directory of its own, named by slot. Other workers read those names before,
// during and after the write, so missing names get cached.
func newSaveDefinition(period time.Duration, write, read func(c *client, key string)) definition {
	return definition{
		directories: []string{remoteDirectory},
		newSteps:    func() []func(*client) { return []func(*client){newSaveStep(period, write), newProbeStep(period, read)} },
		audit: func(c *client) {
			c.auditEach(c.findWriterDirectories(), func(c *client, directory string) {
				c.auditEach(c.findNames(directory), func(c *client, name string) { read(c, path.Join(directory, name)) })
			})
		},
	}
}

// findWriterDirectories leaves out remoteDirectory, which is for temporary names.
func (c *client) findWriterDirectories() []string {
	return slices.DeleteFunc(c.findNames("."), func(name string) bool { return name == remoteDirectory })
}

func newSaveStep(period time.Duration, write func(c *client, key string)) func(*client) {
	hasDirectory := false
	return func(c *client) {
		if !hasDirectory {
			hasDirectory = c.stageMetadata(c.Name, func(path string) error { return os.MkdirAll(path, 0o755) })
		} else if slot := c.waitForNextSlot(period); c.ctx.Err() == nil {
			write(c, path.Join(c.Name, formatSlot(slot)))
		}
	}
}

func writeNewFile(c *client, key string) {
	operation := history.Operation{
		Kind: history.Write, Key: key, Value: c.generateValue(), Size: c.generateSize(),
		Method: chooseOne(c, methodClose, methodClose, methodClose, methodClose, methodClose, methodFsync, methodFsync, "delayed"),
	}
	if c.drawChance(largeSaveChance) {
		operation.Size = (largeSaveSize/2 + c.random.Int64N(largeSaveSize/2)) / blockSize * blockSize
	}
	content := generateContent(operation.Value, operation.Size)
	c.writeFile(operation, key, os.O_CREATE|os.O_TRUNC, func(file *os.File) error {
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

func newProbeStep(period time.Duration, read func(c *client, key string)) func(*client) {
	var directories []string
	return func(c *client) {
		c.sleepUpTo(100 * time.Millisecond)
		if len(directories) == 0 || c.drawChance(0.1) {
			directories = c.findWriterDirectories()
			return
		}
		slot := c.getSlot(period) + 1 - c.random.Int64N(chooseOne[int64](c, 3, 3, 3, 200))
		key := path.Join(chooseOne(c, directories...), formatSlot(slot))
		switch percentile := c.random.IntN(100); {
		case percentile < 4:
			c.call(history.Operation{Kind: history.List, Key: key}, func(result *history.Result) error {
				if err := inspectListing(result, c.getPath(key)); err != nil || result.Errno != "" {
					return err
				}
				return inspectName(result, c.getPath(key)) // The listing has cached its attributes.
			})
		case percentile < 30:
			c.statName(key)
		default:
			read(c, key)
		}
	}
}
