package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/volume"
)

// Bounds of Options.Parallelism.
const (
	DefaultParallelism = 512
	MaxParallelism     = 8192
)

const (
	// pageSize is the number of names that one worker handles, and the most files in one batch.
	pageSize = 256
	// maxBufferedSize bounds the file data that is held in memory, in bytes.
	maxBufferedSize = 256 << 20
	// maxVerifiedSize bounds the buffers of comparisons, in bytes.
	maxVerifiedSize = 128 << 20
	// maxShardPageCount bounds the pages that one shard has yet to apply, so that other clients' operations and lease renewals wait little.
	maxShardPageCount = 8
	// maxReadPageCount bounds the pages that are being read, in all shards.
	maxReadPageCount = 32
	// maxComparedPageCount bounds the pages whose small files are being compared.
	maxComparedPageCount = 16
	// maxFailureCount is the number of failed paths after which a run stops.
	maxFailureCount = 1000
)

// Action is a kind of change of the destination.
type Action string

// The actions that Options.OnChange reports.
const (
	ActionCopy   Action = "copy"
	ActionUpdate Action = "update"
	ActionDelete Action = "delete"
)

// Options describe one run. Calls of the callbacks are serialized, and each may be nil.
type Options struct {
	// Connect returns a client of the volume at location, or of the configured one if that is nil. The caller closes it after the run.
	Connect ConnectFunc
	// User, if not nil, is the unprivileged user of this process, whose permissions then apply in the volume too. Its first group is the primary one.
	User *client.Caller
	// InputPaths are files and directories of this host that the caller reads for the run, such as a repository and its key. The run changes none.
	InputPaths []string
	// Parallelism bounds the directories, batches and large files in progress.
	Parallelism int
	// IsRecursive lets Copy and Remove accept directories. Without it, Copy follows a source that is a symbolic link.
	IsRecursive bool
	// IsExactDestination makes Copy treat an existing directory as the copy, not as its parent.
	IsExactDestination bool
	// IgnoresMissing makes Remove accept paths that do not exist.
	IgnoresMissing bool
	// DeletesExtras removes what the source lacks, and lets a non-directory replace a non-empty directory.
	DeletesExtras bool
	// KeepsExisting makes Restore change no inode that the destination has, apart from the entries that directories gain.
	KeepsExisting bool
	// ComparesContent also reads the files whose size and time match, and copies those that differ.
	ComparesContent bool
	// SkipsVerification keeps Import from reading back what it copied.
	SkipsVerification bool
	// IsDryRun counts and reports changes without making them.
	IsDryRun bool

	// OnChange is called for each changed path of the destination.
	OnChange func(action Action, path string)
	// OnFailure is called for each path that failed.
	OnFailure func(path string, err error)
	// OnFallback is called for a path in a mount that is accessed by system calls, without batches.
	OnFallback func(path string, reason error)
}

// Progress counts paths, unless named otherwise. It may be read during the run.
type Progress struct {
	Scanned, Copied, Updated, Unchanged, Deleted, Verified, Failed atomic.Uint64
	// Extra paths exist only in the destination, and were left there.
	Extra atomic.Uint64
	// Unstable paths changed or vanished in the source while Import copied them. The next pass catches up with them.
	Unstable    atomic.Uint64
	CopiedBytes atomic.Uint64
}

// command selects the rules in which the entry points differ.
type command int

const (
	// commandCopy copies every file, and replaces no directory by a non-directory or the reverse.
	commandCopy command = iota
	// commandSync skips files that match.
	commandSync
	// commandImport is commandSync that verifies, and leaves unstable paths to the next pass.
	commandImport
	commandRemove
	// commandRestore is commandSync from a snapshot or a backup.
	commandRestore
	// commandExtract copies an archive to a new directory.
	commandExtract
)

type transfer struct {
	Options
	command  command
	progress *Progress
	abort    context.CancelCauseFunc
	// workers has one element for each goroutine in progress.
	workers chan struct{}
	// comparedPages has one element for each page whose small files are being compared. Its holders wait for nothing but reads.
	comparedPages chan struct{}
	// memory and verifyMemory count bytes. They are apart, so that no small read queues behind a batch.
	memory, verifyMemory *semaphore.Weighted
	// blockMemory counts the buffers of large files. It is memory, unless the source has buffers of its own.
	blockMemory  *semaphore.Weighted
	load         volumeLoad
	hardLinks    hardLinkTable
	pendingMarks pendingMarks
	// opened holds the directories that the operands name, by path. Only the goroutine of the entry point uses it.
	opened map[string]directory
	// canonicalPaths maps the path of a source operand to one without symbolic links. It is read-only once the copy has started.
	canonicalPaths map[string]string
	// inputs has the path of each inode that the run must not change. It is read-only once the copy has started.
	inputs map[fileID]string
	// keptLinkSearch has one element once findKeptLinks has started, and keptLinksFound is closed when that has returned.
	keptLinkSearch, keptLinksFound chan struct{}
	// releaseTime is that of the last removal or replacement of an inode, or nil.
	releaseTime atomic.Pointer[time.Time]
	// defersRefusals is set during the first pass. refusals, which callbackMu guards, then has up to maxFailureCount paths.
	defersRefusals bool
	refusals       []refusal
	// reportedPaths, which callbackMu guards too, has the paths whose failure the first pass has reported.
	reportedPaths map[string]bool
	// overdraft counts the bytes of the replacements in progress beyond a quota.
	overdraft        *semaphore.Weighted
	replacedLinks    replacedLinkTable
	localFileSystems localFileSystems
	// destinationRoots has the fileID of each directory that an operand is copied to.
	destinationRoots sync.Map
	callbackMu       sync.Mutex
	// uncopiedCount is guarded by callbackMu. It counts the failures that end a run early.
	uncopiedCount int
	// keepsCSIMarkers is set if the copies take over the role of the directories that the CSI driver provisioned.
	keepsCSIMarkers bool
}

// volumeLoad limits requests. Both semaphores count names.
type volumeLoad struct {
	reads  *semaphore.Weighted
	shards [volume.MaxShardCount]*semaphore.Weighted
}

// runCommand calls start, which returns an error only before it has changed anything. The run
// continues past paths that fail, and then returns an error that counts them.
func runCommand(ctx context.Context, command command, options Options, progress *Progress, start func(context.Context, *transfer) error) error {
	if options.Parallelism < 1 || options.Parallelism > MaxParallelism {
		return fmt.Errorf("parallelism is %d: expected 1 to %d", options.Parallelism, MaxParallelism)
	}
	if options.User != nil {
		ctx = client.WithCaller(ctx, *options.User)
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	t := &transfer{
		Options: options, command: command, progress: progress, abort: abort, opened: map[string]directory{},
		workers: make(chan struct{}, options.Parallelism-1), memory: semaphore.NewWeighted(maxBufferedSize),
		verifyMemory: semaphore.NewWeighted(maxVerifiedSize), load: volumeLoad{reads: semaphore.NewWeighted(maxReadPageCount * pageSize)},
		comparedPages:  make(chan struct{}, min(options.Parallelism, maxComparedPageCount)),
		keptLinkSearch: make(chan struct{}, 1), keptLinksFound: make(chan struct{}),
		inputs: map[fileID]string{}, reportedPaths: map[string]bool{}, overdraft: semaphore.NewWeighted(maxTenantOverdraft),
	}
	t.blockMemory = t.memory
	t.hardLinks.groups, t.hardLinks.isTaken = map[fileID]*linkGroup{}, map[fileID]bool{}
	for shard := range t.load.shards {
		t.load.shards[shard] = semaphore.NewWeighted(maxShardPageCount * pageSize)
	}
	err := start(ctx, t)
	for _, opened := range t.opened {
		opened.close()
	}
	if syncErr := t.localFileSystems.syncAndClose(); syncErr != nil {
		return errors.Join(err, fmt.Errorf("the changes of the local destination may not be durable: %w", syncErr))
	}
	switch count := progress.Failed.Load(); {
	case ctx.Err() != nil:
		return fmt.Errorf("stopped early, and running the command again completes it: %w", context.Cause(ctx))
	case err == nil && count > 0:
		return fmt.Errorf("%d paths were not %s", count, [...]string{"copied", "synchronized", "imported", "removed", "restored", "extracted"}[command])
	}
	return err
}

// spawn runs work in a new goroutine of group if a worker is free, and otherwise
// in the caller's. Nothing waits for a worker, so the recursion cannot deadlock.
func (t *transfer) spawn(group *sync.WaitGroup, work func()) {
	select {
	case t.workers <- struct{}{}:
		group.Go(func() {
			defer func() { <-t.workers }()
			work()
		})
	default:
		work()
	}
}

// recordChange counts a change of name in parent, which has happened unless the run is dry.
func (t *transfer) recordChange(action Action, parent directory, name string) {
	switch action {
	case ActionCopy:
		t.progress.Copied.Add(1)
	case ActionUpdate:
		t.progress.Updated.Add(1)
	case ActionDelete:
		t.progress.Deleted.Add(1)
		t.recordRelease()
	}
	if t.OnChange != nil {
		t.callbackMu.Lock()
		defer t.callbackMu.Unlock()
		t.OnChange(action, parent.getPath(name))
	}
}

// errUnstable means that the source changed while it was read.
var errUnstable = errors.New("the source changed or vanished while it was read")

// reportFailure counts err, unless it is nil, as the outcome of path.
func (t *transfer) reportFailure(ctx context.Context, path string, err error) {
	switch {
	case err == nil || ctx.Err() != nil:
		return
	case errors.Is(err, errUnstable) && t.command == commandImport:
		t.progress.Unstable.Add(1)
		return
	}
	t.callbackMu.Lock()
	defer t.callbackMu.Unlock()
	if t.withholdFailureLocked(path, err) {
		return
	}
	if t.OnFailure != nil {
		t.OnFailure(path, err)
	}
	t.progress.Failed.Add(1)
	// Such a path fails in every run. Counting it would stop each run at the same point.
	if !errors.Is(err, errNoACLs) && !errors.Is(err, errNoXattrs) && !errors.Is(err, repository.ErrDamaged) {
		t.uncopiedCount++
	}
	if t.uncopiedCount >= maxFailureCount {
		t.abort(fmt.Errorf("%d paths failed", t.uncopiedCount))
	} else if errors.Is(err, errDestinationFull) {
		t.abort(errDestinationFull)
	}
}

var (
	errDestinationFull = fmt.Errorf("the destination is full: %w", syscall.ENOSPC)
	errXattrRefused    = errors.New("cannot set the extended attribute")
)

// describeWriteError tells a full destination apart from an inode's limit on extended attributes, which has the same errno.
func describeWriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) && !errors.Is(err, errXattrRefused) {
		return errDestinationFull
	}
	return err
}
