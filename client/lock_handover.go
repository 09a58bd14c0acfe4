package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/volume"
)

var errGuardedChangesLost = errors.New("buffered changes were lost while the lock was held")

// MappingObserver is a [CacheObserver] whose cache can hold changes, as the kernel's does for shared mappings.
type MappingObserver interface {
	// WriteBackMappings passes those changes to the client, and discards any that it refuses.
	// It returns when it last passed one on, in this call or before. Calls do not overlap.
	WriteBackMappings() (lastWriteTime time.Time)
}

// mappings shares the calls of a MappingObserver, which may be nil, among the locks that need one.
type mappings struct {
	observer MappingObserver

	mu sync.Mutex
	// startTime is when the last call began, and lastWriteTime is its result.
	startTime, lastWriteTime time.Time
}

// writeBackUntil covers the stores up to cutoff, and returns a time by which the client had buffered them.
func (mappings *mappings) writeBackUntil(cutoff time.Time) time.Time {
	if mappings.observer == nil {
		return cutoff
	}
	mappings.mu.Lock()
	defer mappings.mu.Unlock()
	if !mappings.startTime.After(cutoff) {
		mappings.startTime = time.Now()
		mappings.lastWriteTime = mappings.observer.WriteBackMappings()
	}
	if mappings.lastWriteTime.After(cutoff) {
		return mappings.lastWriteTime
	}
	return cutoff
}

func (mappings *mappings) writeBack() { mappings.writeBackUntil(time.Now()) }

// commitChanges implements lockclient.Config.CommitChanges. The wait ends with the session at the latest.
func (inodes *InodeClient) commitChanges(cutoff time.Time) {
	_ = inodes.writes.CommitBefore(context.Background(), inodes.mappings.writeBackUntil(cutoff)) // It fails only if its context ends.
}

// commitGuardedChanges commits the changes that a lock may guard: those of all files up to cutoff, including mapped stores. It fails
// if the session has ended, because the lock may then have had another holder. Programs do not retry
// an unlock, so it is not interruptible; it ends with the session at the latest.
func (handle *Handle) commitGuardedChanges(ctx context.Context, cutoff time.Time) error {
	session := handle.inodes.router.Session()
	handle.inodes.commitChanges(cutoff)
	return cmp.Or(handle.Save(context.WithoutCancel(ctx)), session.WaitForRenewal())
}

// checkLossSince fails if buffered changes of any file were lost after startTime.
func (inodes *InodeClient) checkLossSince(startTime time.Time) error {
	if inodes.writes.Marks().GetLastLossTime().After(startTime) {
		return errGuardedChangesLost
	}
	return nil
}

// prepareSession implements router.Config.PrepareSession.
func (inodes *InodeClient) prepareSession(session *router.Session) {
	if inodes.hasHadSession {
		// The ended session is still current, so stores that were made under its locks are refused.
		inodes.mappings.writeBack()
	}
	inodes.hasHadSession = true
	inodes.locks.AdoptSession(session)
}

// CheckReadable fails if inode was open when a lock was lost with its session, until that lock is released.
// Reads through a [Handle] fail then too. A cache above the client must not take the file's attributes either.
func (inodes *InodeClient) CheckReadable(inode Inode) error {
	return convertError(inodes.locks.CheckReadable(volume.InodeID(inode)))
}
