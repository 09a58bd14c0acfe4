package workload

import (
	"errors"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// The ranges workload rewrites adjacent byte ranges of one file without a lock.
// Each range is a register of its own. Their bounds are not aligned, so a mount
// that writes back whole pages or chunks destroys a neighbour's saved data.
var rangesDefinition = definition{
	directories: []string{"busy", "quiet"},
	prepare:     prepareRanges,
	newSteps:    listSteps(append(listRegisterSteps(rangeKeys, writeRange, readRange), writeRange)...),
	audit:       func(c *client) { c.auditEach(rangeKeys, readRange) },
}

// The ranges of one file are consecutive in rangeKeys, and have the sizes in rangeSizes.
var (
	rangeKeys  = []string{"busy/0", "busy/1", "busy/2", "quiet/0", "quiet/1", "quiet/2"}
	rangeSizes = []int64{5 * blockSize, 700 * blockSize, 21 * blockSize}
)

func locateRange(key string) (name string, offset, size int64) {
	index := slices.Index(rangeKeys, key) % len(rangeSizes)
	for _, size := range rangeSizes[:index] {
		offset += size
	}
	return path.Join(path.Dir(key), "file"), offset, rangeSizes[index]
}

func prepareRanges(root string) (err error) {
	for _, key := range rangeKeys {
		name, _, size := locateRange(key)
		err = errors.Join(err, saveFile(path.Join(root, name), os.O_CREATE|os.O_APPEND, generateContent(history.InitialValue, size)))
	}
	return err
}

func writeRange(c *client) {
	key := c.chooseWriteKey(rangeKeys)
	name, offset, size := locateRange(key)
	operation := history.Operation{Kind: history.Write, Key: key, Value: c.generateValue(), Size: size, Method: chooseOne(c, methodClose, methodFsync)}
	c.writeFile(operation, name, 0, func(file *os.File) error {
		_, err := file.WriteAt(generateContent(operation.Value, size), offset)
		return err
	})
}

func readRange(c *client, key string) {
	name, offset, size := locateRange(key)
	method := c.chooseReadMethod()
	c.call(history.Operation{Kind: history.Read, Key: key, Method: method}, func(result *history.Result) error {
		return expectErrno(result, useFile(c.getPath(name), os.O_RDONLY, func(file *os.File) error {
			data, err := ReadContent(file, method, offset)
			*result = inspectContent(data[:min(len(data), int(size))])
			return err
		}), unix.ENOENT)
	})
}
