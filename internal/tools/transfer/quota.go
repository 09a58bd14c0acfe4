package transfer

import (
	"context"
	"errors"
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
