package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const (
	// MaxFillBytes is the most that a fault writes to fill a volume.
	MaxFillBytes = 4 << 30

	garbageBytes     = 48 << 20
	fillerFileBytes  = 2 << 20
	fillerWriteCount = 8
)

// writeFillerFiles writes up to byteLimit bytes to files in directory. It reports whether the volume became full.
func writeFillerFiles(ctx context.Context, directory string, byteLimit int64) (isFull bool, err error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return false, err
	}
	content := make([]byte, fillerFileBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	var fileCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range fillerWriteCount {
		group.Go(func() error {
			for index := fileCount.Add(1); index*fillerFileBytes <= byteLimit && ctx.Err() == nil; index = fileCount.Add(1) {
				if err := os.WriteFile(filepath.Join(directory, strconv.FormatInt(index, 10)), content, 0o644); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err = group.Wait(); errors.Is(err, syscall.ENOSPC) {
		return true, nil
	}
	return false, err
}

func fillVolume(ctx context.Context, directory string) error {
	isFull, err := writeFillerFiles(ctx, directory, MaxFillBytes)
	if err == nil && !isFull && ctx.Err() == nil {
		return fmt.Errorf("the volume is not full after %d bytes", int64(MaxFillBytes))
	}
	return err
}
