package writeback

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// A shard cannot refuse a buffered change without losing it. So the growth of a file with a quota is buffered only within the
// allowance that the shard has last reported. Beyond that the call waits for its commit, and returns EDQUOT if it does not fit.

var errMayBeRefused = errors.New("the change cannot be buffered, because a quota or the limit of a file's size may refuse it")

type accountKey struct {
	tenant uint64
	shard  volume.ShardID
}

// quotaAccount is one tenant's allowance in one shard, and the growth of the unfinished commits. The quotaTable's mutex guards it.
type quotaAccount struct {
	// tenant is immutable.
	tenant                 uint64
	allowance, pendingSize uint64
}

type quotaTable struct {
	// trimCount counts the unfinished commits with a trim.
	trimCount atomic.Int64

	mu       sync.Mutex
	accounts map[accountKey]*quotaAccount
}

// fileQuota is a File's part. File.mu guards it.
type fileQuota struct {
	// account is nil if the file has no quota.
	account *quotaAccount
	// leaseAllowance is that of the lease of the last change.
	leaseAllowance *metapb.WriteAllowance
	// size is the file's size once its commits have finished, unless other clients append.
	size uint64
	// reservedSize is a lower bound on the size that the shard keeps charged for an overwrite. Growth up to it needs no allowance.
	reservedSize uint64
	// refillers has the descriptors with a refill range, each with the session whose reservation covers that, or nil.
	refillers map[*Descriptor]*router.Session
	// isAdmitted lets the next write be buffered whatever the allowance. admission is what it holds of that until then.
	isAdmitted bool
	admission  quotaCharge
}

// quotaCharge is the growth that a commit holds.
type quotaCharge struct {
	account *quotaAccount
	size    uint64
}

// isReplyOutdated reports whether allowance, from the reply to answered, is nil although a later lease has reported a quota.
func (quota *fileQuota) isReplyOutdated(answered *commit, allowance *metapb.WriteAllowance) bool {
	return allowance == nil && quota.leaseAllowance != nil && (answered.lease == nil || answered.lease.GetAllowance() != quota.leaseAllowance)
}

// updateQuotaLocked records allowance, which may be nil, from the reply to answered.
// If answered is nil, allowance is from a lease. It can then be older than the last reply, so it raises nothing.
func (file *File) updateQuotaLocked(allowance *metapb.WriteAllowance, answered *commit) {
	isFromReply := answered != nil
	if file.quota.account = nil; allowance == nil {
		return
	}
	quotas, key := &file.table.quotas, accountKey{allowance.Tenant, file.id.Shard()}
	quotas.mu.Lock()
	defer quotas.mu.Unlock()
	account := quotas.accounts[key]
	if account == nil {
		account = &quotaAccount{tenant: allowance.Tenant, allowance: allowance.Size}
		quotas.accounts[key] = account
	} else if isFromReply || allowance.Size < account.allowance {
		account.allowance = allowance.Size
	}
	file.quota.account = account
	if commitCount := len(file.queue.Commits()); commitCount == 0 || isFromReply && commitCount == 1 {
		file.setQuotaSizeLocked(allowance.FileSize)
	} else if isFromReply && !file.hasTruncationAfterLocked(answered) {
		file.setQuotaSizeLocked(max(file.quota.size, allowance.FileSize))
	}
}

// hasTruncationAfterLocked reports whether a commit behind answered replaces the size that the reply to answered shows.
func (file *File) hasTruncationAfterLocked(answered *commit) bool {
	commits := file.queue.Commits()
	return slices.ContainsFunc(commits[slices.Index(commits, answered)+1:], func(later *commit) bool { return later.batch.HasTruncation() })
}

// observeLeaseLocked records what the grant of lease has reported.
func (file *File) observeLeaseLocked(lease *writelease.Lease) {
	file.isNearSizeLimit = file.isNearSizeLimit || lease.IsNearSizeLimit()
	if allowance := lease.GetAllowance(); allowance != file.quota.leaseAllowance {
		file.quota.leaseAllowance, file.quota.reservedSize = allowance, 0
		file.updateQuotaLocked(allowance, nil)
	}
}

// reserveGrowthLocked returns what the commit of requested must hold, or errMayBeRefused if requested cannot be buffered.
func (file *File) reserveGrowthLocked(requested *change, lease *writelease.Lease) (quotaCharge, error) {
	quota := &file.quota
	isAdmitted := quota.isAdmitted && requested.size > 0
	if isAdmitted {
		// The write takes its own charge first, so that no other file gets the allowance in between.
		defer file.endAdmissionLocked()
	}
	file.observeLeaseLocked(lease)
	if file.isNearSizeLimit = file.isNearSizeLimit || volume.IsNearSizeLimit(requested.end); file.isNearSizeLimit &&
		requested.mode == writelease.ModeAppend && !requested.isAtomic {
		return quotaCharge{}, errMayBeRefused
	}
	if quota.account == nil || requested.isStore {
		return quotaCharge{}, nil
	}
	size := max(quota.size, requested.end)
	if requested.mode == writelease.ModeAppend {
		size += uint64(requested.size)
	} else if requested.isTruncation {
		size = requested.end
		requested.classifyTruncationLocked(quota.size, lease.Session())
	}
	// The shard ends a reservation once the file has reached its size.
	if quota.size >= quota.reservedSize {
		quota.reservedSize = 0
	}
	if requested.reservesSize && file.getFirstLocked() == nil {
		quota.reservedSize = max(quota.reservedSize, quota.size)
	}
	requested.completesOverwrite = quota.size < quota.reservedSize && size >= quota.reservedSize
	requested.refill = file.findRefillLocked(lease.Session(), size)
	chargedSize := min(size, max(quota.size, quota.reservedSize))
	charge := quotaCharge{quota.account, size - chargedSize - requested.refill.GetOverlap(chargedSize, size)}
	file.table.quotas.mu.Lock()
	defer file.table.quotas.mu.Unlock()
	if charge.size > 0 && !isAdmitted && (requested.isAtomic || charge.account.pendingSize+charge.size > charge.account.allowance) {
		if !requested.followsTrims && file.table.quotas.trimCount.Load() > 0 {
			return quotaCharge{}, uncommittedTrimError{quota.account}
		} else if !requested.isAtomic {
			return quotaCharge{}, errMayBeRefused
		}
	}
	if requested.isAllocation {
		return quotaCharge{}, nil // It may keep the size.
	}
	// An atomic change may fail, so only its reply raises the size.
	if charge.account.pendingSize += charge.size; !requested.isAtomic || size < quota.size {
		file.setQuotaSizeLocked(size)
	}
	return charge, nil
}

// AdmitAppend prepares an append of size bytes that its caller acknowledges in parts. If it fits the allowance, it holds that
// much, so that no quota refuses the file's next write. Otherwise the caller must check it.
func (descriptor *Descriptor) AdmitAppend(ctx context.Context, size uint64) (isAdmitted bool, _ error) {
	file := descriptor.file
	lease, err := file.table.config.Leases.Acquire(ctx, file.id, writelease.ModeAppend)
	if err != nil {
		return false, err
	}
	defer lease.Release()
	// A write that waits for its commit is subject to the quota.
	isSpaceShort := file.table.IsSpaceShort()
	file.mu.Lock()
	defer file.mu.Unlock()
	file.endAdmissionLocked()
	file.observeLeaseLocked(lease)
	account := file.quota.account
	if file.isNearSizeLimit || account == nil {
		return !file.isNearSizeLimit, nil
	}
	finalSize := file.quota.size + size
	size -= file.findRefillLocked(lease.Session(), finalSize).GetOverlap(file.quota.size, finalSize)
	file.table.quotas.mu.Lock()
	defer file.table.quotas.mu.Unlock()
	if isSpaceShort || size > 0 && account.pendingSize+size > account.allowance {
		return false, nil
	}
	account.pendingSize += size
	file.quota.isAdmitted, file.quota.admission = true, quotaCharge{account, size}
	return true, nil
}

func (file *File) endAdmissionLocked() {
	file.quota.isAdmitted = false
	file.table.releaseCharge(&file.quota.admission)
}

// AnnounceSize precedes a truncation of inode to size that bypasses the table. The caller calls finish afterwards.
func (table *Table) AnnounceSize(inode volume.InodeID, size uint64) (finish func()) {
	file := table.acquireFile(inode)
	file.mu.Lock()
	defer file.mu.Unlock()
	file.isNearSizeLimit = file.isNearSizeLimit || volume.IsNearSizeLimit(size)
	return func() { table.releaseFile(file) }
}

// AdmitNextWrite keeps a quota from refusing the file's next write, whose caller may already take a part of it as written.
func (descriptor *Descriptor) AdmitNextWrite() {
	descriptor.file.mu.Lock()
	defer descriptor.file.mu.Unlock()
	descriptor.file.quota.isAdmitted = true
}

// holdCharge makes owner keep charge until it finishes.
func (table *Table) holdCharge(owner *commit, charge quotaCharge) {
	if charge.account == nil {
		return
	}
	if owner.charge.account != charge.account {
		table.releaseCharge(&owner.charge)
	}
	owner.charge = quotaCharge{charge.account, owner.charge.size + charge.size}
}

func (table *Table) releaseCharge(charge *quotaCharge) {
	if charge.account != nil {
		table.quotas.mu.Lock()
		defer table.quotas.mu.Unlock()
		charge.account.pendingSize -= charge.size
		*charge = quotaCharge{}
	}
}
