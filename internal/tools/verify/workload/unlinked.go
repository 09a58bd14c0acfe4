package workload

import (
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// staticKey never changes, so it stays in every cache until a lease ends.
const staticKey = "static"

const unlinkedFileSize = 8 << 10

var unlinkedKeys = []string{"a", "b", "c"}

// In the unlinked workload workers keep files open while others unlink or replace them.
var unlinkedDefinition = definition{
	files:    mapToSize(append([]string{staticKey}, unlinkedKeys...), unlinkedFileSize),
	newSteps: listSteps(replaceOrUnlinkFile, holdFile, newRereadStep(MethodRead), newRereadStep(MethodMmap), newRereadStep(MethodSendfile)),
	audit:    func(*client) {},
}

func replaceOrUnlinkFile(c *client) {
	c.sleepUpTo(2 * time.Second)
	key, value := chooseOne(c, unlinkedKeys...), c.generateValue()
	if c.drawChance(0.3) {
		c.removeName(key, history.Regular, unix.Unlink)
		return
	}
	c.stageFile(value.String(), func(path string) error {
		if err := saveFile(path, os.O_CREATE, generateContent(value, c.generateSize())); err != nil {
			return err
		}
		return c.renamePath(path, c.getPath(key), 0)
	})
}

// openFile returns nil if key is missing or the open fails.
func (c *client) openFile(key string, flags int) (file *os.File) {
	c.call(history.Operation{Kind: history.Read, Key: key, Method: "open"}, func(result *history.Result) (err error) {
		file, err = os.OpenFile(c.getPath(key), flags, 0)
		return expectErrno(result, err, unix.ENOENT)
	})
	return file
}

// newRereadStep returns a step that reads one open descriptor again and again. That must stop working on a mount that is cut off.
func newRereadStep(method string) func(*client) {
	const readCount, maxDelay = 30, 800 * time.Millisecond
	return func(c *client) {
		file := c.openFile(staticKey, os.O_RDONLY)
		if file == nil {
			return
		}
		defer file.Close()
		// One mapping serves all reads, so that none makes a system call on the file.
		var mapping []byte
		defer func() { _ = unix.Munmap(mapping) }()
		read := func() (data []byte, err error) {
			if method != MethodMmap {
				return ReadContent(file, method, 0)
			}
			if mapping == nil {
				if mapping, err = mapFile(file, unlinkedFileSize); err != nil {
					return nil, err
				}
			}
			return readMapping(mapping)
		}
		for range readCount {
			c.sleepUpTo(maxDelay)
			if c.ctx.Err() != nil || !c.call(history.Operation{Kind: history.Hold, Key: staticKey, Method: method}, func(result *history.Result) error {
				data, err := read()
				*result = inspectContent(data)
				return err
			}).IsCompleted() {
				return
			}
		}
	}
}

func holdFile(c *client) {
	c.sleepUpTo(100 * time.Millisecond)
	key, flags := chooseOne(c, unlinkedKeys...), chooseOne(c, os.O_RDONLY, os.O_RDWR)
	file := c.openFile(key, flags)
	if file == nil {
		return
	}
	// Some descriptors outlive a session, and any grace period of the collector.
	c.sleepUpTo(chooseOne(c, time.Second, time.Second, time.Second, 3*time.Second, 3*time.Second, 20*time.Second))
	c.call(history.Operation{Kind: history.Hold, Key: key, StoresData: flags == os.O_RDWR}, func(result *history.Result) error {
		err := inspectOpenFile(result, file)
		if err == nil && flags == os.O_RDWR && result.Damage == "" {
			err = c.extendOpenFile(result, file)
		}
		return errors.Join(err, file.Close())
	})
}

// inspectOpenFile reads the content that starts the file. Other holders write further on.
func inspectOpenFile(result *history.Result, file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, maxContentSize))
	if header, isIntact := decodeBlock(data); isIntact {
		data = data[:min(len(data), int(header.size))]
	}
	*result = inspectContent(data)
	result.IsUnlinked = info.Sys().(*syscall.Stat_t).Nlink == 0
	return err
}

// extendOpenFile writes, syncs and reads back a range that no other holder is likely to choose.
func (c *client) extendOpenFile(result *history.Result, file *os.File) error {
	const size, rangeCount = 8 << 10, 1 << 26
	offset := maxContentSize + size*c.random.Int64N(rangeCount)
	if _, err := file.WriteAt(generateContent(c.generateValue(), size), offset); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, offset, size))
	result.Damage = inspectContent(data).Damage
	return err
}
