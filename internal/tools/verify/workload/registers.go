package workload

import (
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// Every register workload has busy keys, whose leases are recalled all the time,
// quiet keys, which stay cached between writes, and idle keys, whose directory
// is left alone for long enough to be leased whole and cached by the kernel.
const (
	quietPrefix = "quiet/"
	idlePrefix  = "idle/"
	// idlePeriod is the time from one second of writes to idle keys to the next.
	idlePeriod       = 16 * time.Second
	quietWriteChance = 0.1
	// A listing fills the caches with the attributes of its entries.
	registerListChance = 0.02
	registerReadDelay  = 250 * time.Millisecond
	registerWriteDelay = 800 * time.Millisecond
)

// chooseWriteKey sleeps, then returns one of keys. It rarely returns a quiet or idle one.
func (c *client) chooseWriteKey(keys []string) string {
	c.sleepUpTo(registerWriteDelay)
	for {
		switch key := chooseOne(c, keys...); {
		case strings.HasPrefix(key, quietPrefix) && !c.drawChance(quietWriteChance):
		case strings.HasPrefix(key, idlePrefix) && !c.mayWriteIdleKeys():
		default:
			return key
		}
	}
}

func (c *client) mayWriteIdleKeys() bool {
	return time.Duration(c.Clock.Now())%idlePeriod < time.Second
}

// listRegisterSteps returns one writer, and one reader per key. A reader that
// chose among the keys would soon block on an uncached one during a fault, and
// never find out what the mount still answers from its cache.
func listRegisterSteps(keys []string, write func(*client), read func(c *client, key string)) []func(*client) {
	steps := []func(*client){write}
	for _, key := range keys {
		steps = append(steps, func(c *client) {
			c.sleepUpTo(registerReadDelay)
			if c.drawChance(registerListChance) {
				c.findNames(path.Dir(key))
			}
			read(c, key)
		})
	}
	return steps
}

// The replace workload renames complete files over a few names, or exchanges
// them. A file called treeFile is replaced by exchanging its whole directory.
const treeFile = "file"

var (
	replaceKeys       = []string{"busy/a", "busy/b", "quiet/a", "quiet/tree/" + treeFile, "idle/a", "idle/tree/" + treeFile}
	replaceDefinition = definition{
		directories: []string{"busy", "quiet", "idle", "staging", remoteDirectory},
		files:       mapToSize(replaceKeys, blockSize),
		newSteps:    listSteps(listRegisterSteps(replaceKeys, replaceFile, readReplacedFile)...),
		audit:       func(c *client) { c.auditEach(replaceKeys, auditFile) },
	}
)

func auditFile(c *client, key string) { c.readFile(key, MethodRead) }

func readReplacedFile(c *client, key string) {
	if c.drawChance(0.3) {
		c.statStampedFile(key)
	} else {
		c.readFile(key, c.chooseReadMethod())
	}
}

func replaceFile(c *client) {
	operation := history.Operation{
		Kind: history.Write, Key: c.chooseWriteKey(replaceKeys), Value: c.generateValue(), Size: c.generateSize(),
	}
	target, flags, isTree := operation.Key, uint(0), path.Base(operation.Key) == treeFile
	if isTree {
		target = path.Dir(target)
	}
	if isTree || c.drawChance(0.2) {
		operation.Method, flags = "exchange", unix.RENAME_EXCHANGE
	}
	temporaryName := path.Join(chooseOne(c, "staging", remoteDirectory, path.Dir(target)), operation.Value.String())
	if c.stageFile(temporaryName, func(staged string) error {
		if isTree {
			if err := os.Mkdir(staged, 0o755); err != nil {
				return err
			}
			staged = path.Join(staged, treeFile)
		}
		return saveStampedFile(staged, operation.Value, operation.Size)
	}) {
		c.call(operation, func(*history.Result) error { return c.renamePath(c.getPath(temporaryName), c.getPath(target), flags) })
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
		linkedKey: 8 << 10, "idle/chunk": 40 << 10, "idle/truncated": blockSize,
	}
	overwriteKeys       = slices.Sorted(maps.Keys(overwriteFiles))
	overwriteDefinition = definition{
		directories: []string{"busy", "quiet", "idle", remoteDirectory},
		files:       overwriteFiles,
		prepare:     createLink,
		newSteps:    listSteps(listRegisterSteps(overwriteKeys, overwriteFile, readOverwrittenFile)...),
		audit:       func(c *client) { c.auditEach(overwriteKeys, auditFile) },
	}
)

// The file linkedKey is written through its second name, and read through its first.
const (
	linkedKey = "idle/linked"
	linkName  = remoteDirectory + "/link"
)

func createLink(root string) error {
	return os.Link(path.Join(root, linkedKey), path.Join(root, linkName))
}

func isTruncated(key string) bool { return strings.HasSuffix(key, "truncated") }

func readOverwrittenFile(c *client, key string) {
	switch {
	case !isTruncated(key):
		c.readFile(key, c.chooseReadMethod())
	case c.drawChance(0.3):
		c.statName(key)
	default: // A concurrent truncation makes an access to a mapping fail on any file system.
		c.readFile(key, chooseOne(c, MethodRead, MethodSendfile))
	}
}

func overwriteFile(c *client) {
	key, flags := c.chooseWriteKey(overwriteKeys), 0
	operation := history.Operation{
		Kind: history.Write, Key: key, Value: c.generateValue(), Size: overwriteFiles[key], Method: chooseOne(c, methodClose, methodFsync),
	}
	if isTruncated(key) {
		operation.Size, flags = c.generateSize(), os.O_TRUNC
	}
	name := key
	if key == linkedKey {
		name = linkName
	}
	c.writeFile(operation, name, flags, func(file *os.File) error {
		if err := writeContent(file, generateContent(operation.Value, operation.Size)); err != nil || isTruncated(key) {
			return err
		}
		return setModificationTime(c.getPath(name), history.InitialValue)
	})
}

// The attributes workload uses the mtime, the size or one extended attribute of a file,
// or the target of a symbolic link that is replaced by rename, as a register.
var (
	attributeKeys        = []string{"busy/mtime", "busy/xattr", "quiet/mtime", "quiet/xattr", "quiet/symlink", "quiet/size", "idle/mtime", "idle/xattr", "idle/symlink"}
	attributesDefinition = definition{
		directories: []string{"busy", "quiet", "idle"},
		files:       mapToSize(attributeKeys, 0),
		newSteps:    listSteps(listRegisterSteps(attributeKeys, writeAttribute, readAttribute)...),
		audit:       func(c *client) { c.auditEach(attributeKeys, readAttribute) },
	}
)

const (
	extendedAttributeName = "user.value"
	// maxSparseSize is a file size that common local file systems allow too.
	maxSparseSize = 1 << 40
)

func isExtendedAttribute(key string) bool { return strings.HasSuffix(key, "xattr") }

func isSymlink(key string) bool { return strings.HasSuffix(key, "symlink") }

func isSize(key string) bool { return strings.HasSuffix(key, "size") }

func writeAttribute(c *client) {
	key, value := c.chooseWriteKey(attributeKeys), c.generateValue()
	if isSize(key) {
		value %= maxSparseSize
	}
	c.call(history.Operation{Kind: history.Write, Key: key, Value: value}, func(*history.Result) error {
		if isSymlink(key) {
			temporary := c.getPath(key + value.String())
			if err := os.Symlink(value.String(), temporary); err != nil {
				return err
			}
			return c.renamePath(temporary, c.getPath(key), 0)
		}
		if isSize(key) {
			return os.Truncate(c.getPath(key), int64(value))
		}
		if !isExtendedAttribute(key) {
			return setModificationTime(c.getPath(key), value)
		}
		return setExtendedAttribute(c.getPath(key), value)
	})
}

func setExtendedAttribute(path string, value history.Value) error {
	return os.NewSyscallError("setxattr", retryInterrupted(func() error {
		return unix.Setxattr(path, extendedAttributeName, binary.LittleEndian.AppendUint64(nil, uint64(value)), 0)
	}))
}

func inspectSymlink(result *history.Result, path string) error {
	target, err := os.Readlink(path)
	if errors.Is(err, unix.EINVAL) { // The name is still the initial regular file.
		target, err = history.InitialValue.String(), nil
	}
	value, _ := strconv.ParseUint(target, 16, 64)
	result.Values = []history.Value{history.Value(value)}
	return expectErrno(result, err, unix.ENOENT)
}

func readAttribute(c *client, key string) {
	if isSymlink(key) {
		c.call(history.Operation{Kind: history.Stat, Key: key}, func(result *history.Result) error { return inspectSymlink(result, c.getPath(key)) })
		return
	}
	if isSize(key) {
		c.call(history.Operation{Kind: history.Stat, Key: key}, func(result *history.Result) error {
			err := inspectName(result, c.getPath(key))
			result.Values, result.Size = []history.Value{max(history.InitialValue, history.Value(result.Size))}, 0
			return err
		})
		return
	}
	if !isExtendedAttribute(key) {
		c.statStampedFile(key)
		return
	}
	c.call(history.Operation{Kind: history.Stat, Key: key}, func(result *history.Result) error { return inspectExtendedAttribute(result, c.getPath(key)) })
}

// inspectExtendedAttribute stores the initial value in result if path lacks the attribute.
func inspectExtendedAttribute(result *history.Result, path string) error {
	encoded := binary.LittleEndian.AppendUint64(nil, uint64(history.InitialValue))
	err := retryInterrupted(func() error {
		_, err := unix.Getxattr(path, extendedAttributeName, encoded)
		return err
	})
	result.Values = []history.Value{history.Value(binary.LittleEndian.Uint64(encoded))}
	return expectErrno(&history.Result{}, os.NewSyscallError("getxattr", err), unix.ENODATA)
}
