package workload

import (
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// Each period has a file of its own. Long periods give long files, and short ones many races to create them.
const (
	longAppendPeriod  = 15 * time.Second
	shortAppendPeriod = time.Second
)

// The limits of promise 7. A segment counts once for each page that it touches.
const (
	maxAppendSize   = 1020 << 10
	maxSegmentCount = 256
)

// In the append workload all workers append records to one file, which they
// race to create, and follow it from where their last read ended.
var appendDefinition = definition{
	newSteps: func() []func(*client) {
		return []func(*client){
			func(c *client) {
				c.sleepUpTo(400 * time.Millisecond)
				c.appendRecord(c.getSlot(longAppendPeriod))
			},
			func(c *client) {
				slot := c.waitForNextSlot(shortAppendPeriod)
				c.sleepUpTo(100 * time.Millisecond)
				c.appendRecord(slot)
			},
			newFollowStep(longAppendPeriod), newFollowStep(shortAppendPeriod),
		}
	},
	audit: func(c *client) {
		c.auditEach(c.findNames("."), func(c *client, key string) { (&follower{key: key}).readRecords(c) })
	},
}

func (c *client) appendRecord(slot int64) {
	operation := history.Operation{
		Kind: history.Write, Key: formatSlot(slot), Value: c.generateValue(), Size: min(c.generateSize(), maxAppendSize),
		Method: chooseOne(c, methodClose, methodFsync),
	}
	// With O_DSYNC, a call that the kernel splits into several requests is committed between them.
	flags := os.O_CREATE | os.O_APPEND | chooseOne(c, 0, 0, unix.O_DSYNC)
	c.writeFile(operation, operation.Key, flags, func(file *os.File) error {
		c.sleepUpTo(10 * time.Millisecond) // Others open the file while it is still empty.
		// Go aligns large buffers to pages, and other languages do not.
		content := append([]byte{0}, generateContent(operation.Value, operation.Size)...)[1:]
		if c.drawChance(0.8) {
			return writeContent(file, content)
		}
		// content touches at most 1+pageCount pages, and each further segment adds at most one.
		pageCount := (len(content) + os.Getpagesize() - 1) / os.Getpagesize()
		return writeSegments(file, content, 1+c.random.IntN(maxSegmentCount-pageCount))
	})
}

// writeSegments writes content with one writev call of at most segmentCount segments.
func writeSegments(file *os.File, content []byte, segmentCount int) error {
	segments := slices.Collect(slices.Chunk(content, (len(content)+segmentCount-1)/segmentCount))
	return os.NewSyscallError("writev", retryInterrupted(func() error {
		byteCount, err := unix.Writev(int(file.Fd()), segments)
		if err == nil && byteCount < len(content) {
			return io.ErrShortWrite
		}
		return err
	}))
}

// follower is a position in an appended file, at a record boundary.
type follower struct {
	key         string
	offset      int64
	recordCount int
}

func newFollowStep(period time.Duration) func(*client) {
	var position follower
	return func(c *client) {
		if position.offset == 0 {
			c.sleepUpTo(20 * time.Millisecond)
		} else {
			c.sleepUpTo(200 * time.Millisecond)
		}
		if key := formatSlot(c.getSlot(period)); key != position.key {
			position = follower{key: key}
		}
		position.readRecords(c)
	}
}

func (f *follower) readRecords(c *client) {
	method := c.chooseReadMethod()
	read := c.call(history.Operation{Kind: history.Read, Key: f.key, Method: method, Index: f.recordCount}, func(result *history.Result) error {
		return expectErrno(result, useFile(c.getPath(f.key), os.O_RDONLY, func(file *os.File) error {
			if f.offset == 0 && !c.IsAudit {
				c.sleepUpTo(200 * time.Millisecond) // The descriptor outlives that of the file's creator.
			}
			info, err := file.Stat()
			if err != nil {
				return err
			}
			data, err := ReadContent(file, method, f.offset)
			if info.Size() < f.offset {
				result.Damage = "the file has become shorter"
			} else {
				*result = inspectRecords(data)
			}
			return err
		}), unix.ENOENT)
	})
	f.offset += read.Result.Size
	f.recordCount += len(read.Result.Values)
}
