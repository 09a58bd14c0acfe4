package fault

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// flippedBytesPerFile is small, so that successive faults are unlikely to damage all copies of one chunk.
const flippedBytesPerFile = 2

// corruptFiles inverts random bytes in every file below directory whose name ends in extension.
func corruptFiles(directory, extension string, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == extension {
			err = corruptFile(path, random)
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
			return nil // The running node deleted or truncated the file.
		}
		return err
	})
}

func corruptFile(path string, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	for range flippedBytesPerFile {
		offset, value := random.Int64N(info.Size()), []byte{0}
		if _, err := file.ReadAt(value, offset); err != nil {
			return err
		}
		if _, err := file.WriteAt([]byte{^value[0]}, offset); err != nil {
			return err
		}
	}
	return nil
}
