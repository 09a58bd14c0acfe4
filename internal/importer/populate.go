package importer

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
)

// MaxPopulatedFileSize bounds Population.FileSize.
const MaxPopulatedFileSize = 64 << 10

const (
	filesPerDirectory    = 4 * pageSize
	directoriesPerParent = 256
	// populateParallelism is a few pages for each shard.
	populateParallelism = 48
)

// Population describes a synthetic tree, for tests of scale.
type Population struct {
	// Destination is a directory that must not exist yet.
	Destination string
	FileCount   int64
	// FileSize is in bytes.
	FileSize int
}

// Populate creates files with random names and content in a two-level hashed
// tree, through the same batches as an import. It counts them in createdCount.
func Populate(ctx context.Context, connection *client.Client, population Population, createdCount *atomic.Int64) error {
	if population.FileCount < 0 || population.FileSize < 0 || population.FileSize > MaxPopulatedFileSize {
		return fmt.Errorf("%d files of %d bytes: expected no negative number, and at most %d bytes", population.FileCount, population.FileSize, MaxPopulatedFileSize)
	}
	if err := connection.Mkdir(ctx, population.Destination, 0o755); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(populateParallelism)
	for number := int64(0); number*filesPerDirectory < population.FileCount && ctx.Err() == nil; number++ {
		directory := path.Join(population.Destination, fmt.Sprintf("%02x/%02x", number/directoriesPerParent, number%directoriesPerParent))
		fileCount := int(min(filesPerDirectory, population.FileCount-number*filesPerDirectory))
		group.Go(func() error {
			return populateDirectory(ctx, connection, directory, fileCount, population.FileSize, createdCount)
		})
	}
	if err := group.Wait(); err != nil || createdCount.Load() >= population.FileCount {
		return err
	}
	return context.Cause(ctx)
}

func populateDirectory(ctx context.Context, connection *client.Client, name string, fileCount, fileSize int, createdCount *atomic.Int64) error {
	if err := connection.MkdirAll(ctx, name, 0o755); err != nil {
		return err
	}
	directory, err := connection.Resolve(ctx, name)
	if err != nil {
		return err
	}
	for ; fileCount > 0; fileCount -= pageSize {
		files := make([]client.NewFile, min(fileCount, pageSize))
		for position := range files {
			now := time.Now()
			files[position] = client.NewFile{Name: rand.Text(), Data: make([]byte, fileSize), Mode: 0o644, AccessTime: now, ModifyTime: now}
			_, _ = rand.Read(files[position].Data) // It never fails.
		}
		for _, created := range connection.Inodes().CreateFiles(ctx, directory.Inode, files) {
			if created.Err != nil {
				return fmt.Errorf("creating a file in %q: %w", name, created.Err)
			}
			createdCount.Add(1)
		}
	}
	return nil
}
