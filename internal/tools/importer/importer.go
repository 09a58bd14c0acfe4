// Package importer copies a local directory tree into a volume.
//
// An import keeps no state of its own. A file gets its modification time in the
// commit that completes it, so a file whose size and time match the source is
// done. Running the import again therefore both resumes it and catches up.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/volume"
)

// Bounds of Options.Parallelism.
const (
	DefaultParallelism = 512
	MaxParallelism     = 8192
)

const (
	// maxBufferedSize bounds the file data that is held in memory, in bytes.
	maxBufferedSize = 256 << 20
	// maxVerifiedSize bounds the buffers of comparisons, in bytes.
	maxVerifiedSize = 128 << 20
	// maxShardPageCount bounds the pages that one shard has yet to apply, so that other clients' operations and lease renewals wait little.
	maxShardPageCount = 8
	// maxReadPageCount bounds the pages that are being read, in all shards.
	maxReadPageCount = 32
	// maxFailureCount is the number of failed paths after which an import stops.
	maxFailureCount = 1000
)

// Options describe one pass.
type Options struct {
	// Source is a local directory, whose content and attributes Destination gets.
	Source string
	// Destination is a directory in the volume. It is created if it is missing.
	Destination string
	// Parallelism bounds the directories, batches and large files in progress.
	Parallelism int
	// DeletesExtras removes what the source lacks, and lets a non-directory replace a non-empty directory.
	DeletesExtras bool
	// ComparesContent also reads the files whose size and time match, and copies those that differ.
	ComparesContent bool
	// SkipsVerification does not read back what was copied.
	SkipsVerification bool
	// OnFailure is called for each path that was not imported. Calls are serialized.
	OnFailure func(path string, err error)
}

// Progress counts paths, unless named otherwise. It may be read during the import.
type Progress struct {
	Scanned, Copied, Updated, Unchanged, Deleted, Verified, Failed atomic.Uint64
	// Extra paths exist only in the destination, and were left there.
	Extra atomic.Uint64
	// Unstable paths changed or vanished in the source while they were copied. The next pass catches up with them.
	Unstable    atomic.Uint64
	CopiedBytes atomic.Uint64
}

type importer struct {
	Options
	inodes   *client.InodeClient
	progress *Progress
	abort    context.CancelCauseFunc
	// workers has one element for each goroutine in progress.
	workers chan struct{}
	// memory and verifyMemory count bytes. They are apart, so that no small read queues behind a batch.
	memory, verifyMemory *semaphore.Weighted
	// readLoad and shardLoads count names.
	readLoad   *semaphore.Weighted
	shardLoads [volume.MaxShardCount]*semaphore.Weighted
	hardLinks  hardLinkTable
	failureMu  sync.Mutex
}

// Run makes one pass. It continues past paths that fail, and then returns an error that counts them.
func Run(ctx context.Context, connection *client.Client, options Options, progress *Progress) error {
	if options.Parallelism < 1 || options.Parallelism > MaxParallelism {
		return fmt.Errorf("parallelism is %d: expected 1 to %d", options.Parallelism, MaxParallelism)
	}
	// The trailing dot follows a symbolic link, and fails for a non-directory.
	source, err := statSource(options.Source+"/.", "")
	if err != nil {
		return fmt.Errorf("source %q: %w", options.Source, errors.Unwrap(err))
	}
	source.path = options.Source
	if err := connection.MkdirAll(ctx, options.Destination, 0o755); err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	destination, err := connection.Resolve(ctx, options.Destination)
	if err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	i := &importer{
		Options: options, inodes: connection.Inodes(), progress: progress, abort: abort,
		workers: make(chan struct{}, options.Parallelism-1), memory: semaphore.NewWeighted(maxBufferedSize),
		verifyMemory: semaphore.NewWeighted(maxVerifiedSize), readLoad: semaphore.NewWeighted(maxReadPageCount * pageSize),
	}
	for shard := range i.shardLoads {
		i.shardLoads[shard] = semaphore.NewWeighted(maxShardPageCount * pageSize)
	}
	progress.Scanned.Add(1)
	i.report(ctx, source, i.importDirectory(ctx, source, destination.Inode, false))
	if ctx.Err() != nil {
		return fmt.Errorf("the import stopped early, and running it again resumes it: %w", context.Cause(ctx))
	}
	if count := progress.Failed.Load(); count > 0 {
		return fmt.Errorf("%d paths were not imported", count)
	}
	return nil
}

// spawn runs work in a new goroutine of group if a worker is free, and otherwise
// in the caller's. Nothing waits for a worker, so the recursion cannot deadlock.
func (i *importer) spawn(group *sync.WaitGroup, work func()) {
	select {
	case i.workers <- struct{}{}:
		group.Go(func() {
			defer func() { <-i.workers }()
			work()
		})
	default:
		work()
	}
}

func (i *importer) describeEntries(ctx context.Context, directory client.Inode, names []string) ([]*client.Description, error) {
	if len(names) == 0 {
		return nil, nil
	}
	if err := i.readLoad.Acquire(ctx, int64(len(names))); err != nil {
		return nil, err
	}
	defer i.readLoad.Release(int64(len(names)))
	return i.inodes.DescribeEntries(ctx, directory, names)
}

// errUnstable means that the source changed while it was read.
var errUnstable = errors.New("the source changed during the import")

// report counts err, which may be nil, as the outcome of source.
func (i *importer) report(ctx context.Context, source *sourceEntry, err error) {
	var sourceErr *os.PathError
	switch {
	case err == nil || ctx.Err() != nil:
		return
	case errors.Is(err, errUnstable), errors.As(err, &sourceErr) && errors.Is(sourceErr, fs.ErrNotExist):
		i.progress.Unstable.Add(1)
		return
	}
	i.failureMu.Lock()
	defer i.failureMu.Unlock()
	if i.OnFailure != nil {
		i.OnFailure(source.path, err)
	}
	if count := i.progress.Failed.Add(1); count >= maxFailureCount {
		i.abort(fmt.Errorf("%d paths failed", count))
	} else if errors.Is(err, errVolumeFull) {
		i.abort(err)
	}
}

var errVolumeFull = errors.New("the volume is full")

// describeWriteError tells a full volume apart from an inode's limit on extended attributes, which has the same errno.
func describeWriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return errVolumeFull
	}
	return err
}
