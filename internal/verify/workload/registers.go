package workload

import (
	"encoding/binary"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/verify/history"
)

// Every register workload has busy keys, whose leases are recalled all the time,
// and quiet keys, which stay cached between writes.
const (
	quietPrefix          = "quiet/"
	quietWriteChance     = 0.1
	registerReadInterval = 40 * time.Millisecond
	registerWriteDelay   = 800 * time.Millisecond
)

// chooseWriteKey sleeps, then returns one of keys. It rarely returns a quiet one.
func (c *client) chooseWriteKey(keys []string) string {
	c.sleepUpTo(registerWriteDelay)
	for {
		if key := chooseOne(c, keys...); !strings.HasPrefix(key, quietPrefix) || c.drawChance(quietWriteChance) {
			return key
		}
	}
}

func (c *client) chooseReadKey(keys []string) string {
	c.sleepUpTo(registerReadInterval)
	return chooseOne(c, keys...)
}

// The replace workload renames complete files over a few names.
var (
	replaceKeys       = []string{"busy/a", "busy/b", "quiet/a", "quiet/b"}
	replaceDefinition = definition{
		directories: []string{"busy", "quiet", "staging"},
		files:       mapToSize(replaceKeys, blockSize),
		newSteps: listSteps(replaceFile, func(c *client) {
			if key := c.chooseReadKey(replaceKeys); c.drawChance(0.3) {
				c.statStampedFile(key)
			} else {
				c.readFile(key, c.chooseReadMethod())
			}
		}),
		audit: func(c *client) { c.auditEach(replaceKeys, auditFile) },
	}
)

func auditFile(c *client, key string) { c.readFile(key, methodRead) }

func replaceFile(c *client) {
	operation := history.Operation{
		Kind: history.Write, Key: c.chooseWriteKey(replaceKeys), Value: c.generateValue(), Size: c.generateSize(),
	}
	temporaryName := chooseOne(c, "staging/", "busy/") + operation.Value.String()
	if c.stageFile(temporaryName, func(path string) error { return saveStampedFile(path, operation.Value, operation.Size) }) {
		c.call(operation, func(*history.Result) error {
			return renamePath(c.getPath(temporaryName), c.getPath(operation.Key), 0)
		})
	}
}

func (c *client) statStampedFile(key string) {
	c.call(history.Operation{Kind: history.Stat, Key: key}, func(result *history.Result) error {
		return inspectModificationTime(result, c.getPath(key))
	})
}

// The overwrite workload rewrites files in place. A file whose name ends in
// "truncated" is opened with O_TRUNC and changes size. The others keep their
// size and get their mtime back, so only an invalidation reveals the change.
var (
	overwriteFiles = map[string]int64{
		"busy/inline": 1 << 10, "busy/chunk": 40 << 10, "busy/truncated": blockSize,
		"quiet/inline": 1 << 10, "quiet/chunk": 200 << 10, "quiet/truncated": blockSize,
	}
	overwriteKeys       = slices.Sorted(maps.Keys(overwriteFiles))
	overwriteDefinition = definition{
		directories: []string{"busy", "quiet"},
		files:       overwriteFiles,
		newSteps: listSteps(overwriteFile, func(c *client) {
			switch key := c.chooseReadKey(overwriteKeys); {
			case !isTruncated(key):
				c.readFile(key, c.chooseReadMethod())
			case c.drawChance(0.3):
				c.statName(key)
			default: // A concurrent truncation makes an access to a mapping fail on any file system.
				c.readFile(key, chooseOne(c, methodRead, methodSendfile))
			}
		}),
		audit: func(c *client) { c.auditEach(overwriteKeys, auditFile) },
	}
)

func isTruncated(key string) bool { return strings.HasSuffix(key, "truncated") }

func overwriteFile(c *client) {
	key, flags := c.chooseWriteKey(overwriteKeys), os.O_WRONLY
	operation := history.Operation{
		Kind: history.Write, Key: key, Value: c.generateValue(), Size: overwriteFiles[key], Method: chooseOne(c, "close", "fsync"),
	}
	if isTruncated(key) {
		operation.Size, flags = c.generateSize(), flags|os.O_TRUNC
	}
	c.call(operation, func(*history.Result) error {
		return useFile(c.getPath(key), flags, func(file *os.File) error {
			err := writeContent(file, generateContent(operation.Value, operation.Size), operation.Method == "fsync")
			if err != nil || isTruncated(key) {
				return err
			}
			return setModificationTime(c.getPath(key), history.InitialValue)
		})
	})
}

// The attributes workload uses the mtime or one extended attribute of a file as a register.
var (
	attributeKeys        = []string{"busy/mtime", "busy/xattr", "quiet/mtime", "quiet/xattr"}
	attributesDefinition = definition{
		directories: []string{"busy", "quiet"},
		files:       mapToSize(attributeKeys, 0),
		newSteps:    listSteps(writeAttribute, func(c *client) { readAttribute(c, c.chooseReadKey(attributeKeys)) }),
		audit:       func(c *client) { c.auditEach(attributeKeys, readAttribute) },
	}
)

const extendedAttributeName = "user.value"

func isExtendedAttribute(key string) bool { return strings.HasSuffix(key, "xattr") }

func writeAttribute(c *client) {
	key, value := c.chooseWriteKey(attributeKeys), c.generateValue()
	c.call(history.Operation{Kind: history.Write, Key: key, Value: value}, func(*history.Result) error {
		if !isExtendedAttribute(key) {
			return setModificationTime(c.getPath(key), value)
		}
		return os.NewSyscallError("setxattr", retryInterrupted(func() error {
			return unix.Setxattr(c.getPath(key), extendedAttributeName, binary.LittleEndian.AppendUint64(nil, uint64(value)), 0)
		}))
	})
}

func readAttribute(c *client, key string) {
	if !isExtendedAttribute(key) {
		c.statStampedFile(key)
		return
	}
	c.call(history.Operation{Kind: history.Stat, Key: key}, func(result *history.Result) error {
		// A file without the attribute has the initial value.
		encoded := binary.LittleEndian.AppendUint64(nil, uint64(history.InitialValue))
		err := retryInterrupted(func() error {
			_, err := unix.Getxattr(c.getPath(key), extendedAttributeName, encoded)
			return err
		})
		result.Values = []history.Value{history.Value(binary.LittleEndian.Uint64(encoded))}
		return expectErrno(&history.Result{}, os.NewSyscallError("getxattr", err), unix.ENODATA)
	})
}
