package transfer

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	// quotaReleaseDelay exceeds the time for which a deleted file counts against its quota.
	quotaReleaseDelay = 20 * time.Second
	// maxTenantOverdraft bounds the replacements in progress beyond a quota under a tenant's certificate, in bytes.
	// It is half of the overdraft at which a shard makes that certificate's writes wait.
	maxTenantOverdraft = 2 << 30
)

// recordRelease follows the removal or replacement of an inode.
func (t *transfer) recordRelease() { t.releaseTime.Store(new(time.Now())) }

// retryAfterRelease repeats change while it fails with EDQUOT and inodes that the run has removed may have counted against the quota.
func (t *transfer) retryAfterRelease(ctx context.Context, parent directory, change func() error) error {
	for {
		startTime := time.Now()
		err := change()
		releaseTime := t.releaseTime.Load()
		if !errors.Is(err, syscall.EDQUOT) || !isInVolume(parent) || releaseTime == nil || startTime.Sub(*releaseTime) >= quotaReleaseDelay {
			return err
		}
		if wait.Sleep(ctx, time.Until(releaseTime.Add(quotaReleaseDelay))) != nil {
			return err
		}
	}
}

// refusal is a path that a quota has refused in the first pass.
type refusal struct {
	path string
	err  error
}

// withholdFailureLocked reports whether the failure of path awaits the second pass, or repeats one of the first.
func (t *transfer) withholdFailureLocked(path string, err error) bool {
	switch {
	case !t.defersRefusals:
		return t.reportedPaths[path]
	case errors.Is(err, syscall.EDQUOT) && len(t.refusals) < maxFailureCount:
		t.refusals = append(t.refusals, refusal{path, err})
		return true
	case errors.Is(err, syscall.EDQUOT) && t.DeletesExtras:
		// Either the second pass reaches the path again, or those in t.refusals stop the run.
		return true
	}
	t.reportedPaths[path] = true
	return false
}

// repeatAfterRefusals runs pass, and again if a quota has refused paths and the pass has removed inodes.
// So a sync or a restore reports EDQUOT only after all its removals, in whichever order it has reached them.
func (t *transfer) repeatAfterRefusals(ctx context.Context, pass func() error) error {
	t.defersRefusals = (t.command == commandSync || t.command == commandRestore) && !t.KeepsExisting
	err := pass()
	t.defersRefusals = false
	if err != nil || len(t.refusals) == 0 || t.releaseTime.Load() == nil || ctx.Err() != nil {
		clear(t.reportedPaths)
		for _, refused := range t.refusals {
			t.reportFailure(context.WithoutCancel(ctx), refused.path, refused.err)
		}
		return err
	}
	// The second pass visits no path that the first has not counted.
	for _, counter := range []*atomic.Uint64{&t.progress.Scanned, &t.progress.Unchanged, &t.progress.Extra} {
		defer counter.Store(counter.Load())
	}
	clear(t.hardLinks.groups)
	clear(t.hardLinks.isTaken)
	t.replacedLinks = replacedLinkTable{}
	return pass()
}

// publishWithinQuota calls publish, again if the quota admits the copy of current later, or in place of the file that it replaces.
// publish passes isReplacement to createCopy.
func (t *transfer) publishWithinQuota(ctx context.Context, current item, publish func(isReplacement bool) error) error {
	parent, hasClient := current.parent.directory.(*volumeDirectory)
	source, existing := current.source, current.existing
	// A file with further names keeps its usage after the replacement, unless the run deletes those.
	if t.command != commandRestore || !hasClient || source.getType() != syscall.S_IFREG ||
		existing == nil || existing.getType() != syscall.S_IFREG || existing.LinkCount > source.LinkCount && !t.DeletesExtras {
		return t.retryAfterRelease(ctx, current.parent.directory, func() error { return publish(false) })
	}
	err := publish(false)
	if !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	t.recordRelease() // The temporary file.
	if isFreed, searchErr := t.replacesAllNames(ctx, current); searchErr != nil {
		return searchErr
	} else if !isFreed {
		return t.retryAfterRelease(ctx, parent, func() error { return publish(false) })
	}
	if size := int64(source.Size); parent.inodes.GetRoot() != client.RootInode {
		if size > maxTenantOverdraft || t.overdraft.Acquire(ctx, size) != nil {
			return err
		}
		defer t.overdraft.Release(size)
	}
	return t.retryAfterRelease(ctx, parent, func() error { return publish(true) })
}
