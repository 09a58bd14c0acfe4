package writeback

import (
	"errors"
	"sync"

	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// A shard cannot refuse a buffered change without losing it. So the growth of a file with a quota is buffered only within the
// allowance that the shard has last reported. Beyond that the call waits for its commit, and returns EDQUOT if it does not fit.

var errOverAllowance = errors.New("the change exceeds the write allowance of its tenant")

type accountKey struct {
	tenant uint64
	shard  volume.ShardID
}

// quotaAccount is one tenant's allowance in one shard, and the growth of the unfinished commits. The quotaTable's mutex guards it.
type quotaAccount struct{ allowance, pendingSize uint64 }

type quotaTable struct {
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
	// isKnown is set by the first change, whose lease tells whether there is a quota.
	isKnown bool
	// isAdmitted lets the next write be buffered whatever the allowance; see Descriptor.AdmitNextWrite.
	isAdmitted bool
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

// updateQuotaLocked records allowance, which may be nil. One from a lease can be older than the last reply, so it raises nothing.
func (file *File) updateQuotaLocked(allowance *metapb.WriteAllowance, isFromReply bool) {
	if file.quota.account = nil; allowance == nil {
		return
	}
	quotas, key := &file.table.quotas, accountKey{allowance.Tenant, file.id.Shard()}
	quotas.mu.Lock()
	defer quotas.mu.Unlock()
	account := quotas.accounts[key]
	if account == nil {
		account = &quotaAccount{allowance: allowance.Size}
		quotas.accounts[key] = account
	} else if isFromReply || allowance.Size < account.allowance {
		account.allowance = allowance.Size
	}
	file.quota.account = account
	if commitCount := len(file.queue.Commits()); commitCount == 0 || isFromReply && commitCount == 1 {
		file.quota.size = allowance.FileSize
	} else if isFromReply {
		file.quota.size = max(file.quota.size, allowance.FileSize)
	}
}

// reserveGrowthLocked returns what the commit of requested must hold, or errOverAllowance if requested cannot be buffered.
func (file *File) reserveGrowthLocked(requested *change, lease *writelease.Lease) (quotaCharge, error) {
	quota := &file.quota
	isAdmitted := quota.isAdmitted && requested.size > 0
	quota.isKnown, quota.isAdmitted = true, quota.isAdmitted && !isAdmitted
	if allowance := lease.GetAllowance(); allowance != quota.leaseAllowance {
		quota.leaseAllowance = allowance
		file.updateQuotaLocked(allowance, false)
	}
	if quota.account == nil || requested.isStore {
		return quotaCharge{}, nil
	}
	size := max(quota.size, requested.end)
	if requested.mode == writelease.ModeAppend {
		size += uint64(requested.size)
	} else if requested.isTruncation {
		size = requested.end
	}
	charge := quotaCharge{quota.account, size - min(size, quota.size)}
	file.table.quotas.mu.Lock()
	defer file.table.quotas.mu.Unlock()
	if charge.size > 0 && !requested.isAtomic && !isAdmitted && charge.account.pendingSize+charge.size > charge.account.allowance {
		return quotaCharge{}, errOverAllowance
	}
	// An atomic change may fail, so only its reply raises the size.
	if charge.account.pendingSize += charge.size; !requested.isAtomic || size < quota.size {
		quota.size = size
	}
	return charge, nil
}

// HasAllowance reports whether the file is known to have no quota, or an allowance for size more bytes.
func (descriptor *Descriptor) HasAllowance(size uint64) bool {
	file := descriptor.file
	file.mu.Lock()
	defer file.mu.Unlock()
	account := file.quota.account
	if account == nil {
		return file.quota.isKnown
	}
	file.table.quotas.mu.Lock()
	defer file.table.quotas.mu.Unlock()
	return account.pendingSize+size <= account.allowance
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
		table.releaseCharge(owner)
	}
	owner.charge = quotaCharge{charge.account, owner.charge.size + charge.size}
}

func (table *Table) releaseCharge(owner *commit) {
	if charge := owner.charge; charge.account != nil {
		table.quotas.mu.Lock()
		defer table.quotas.mu.Unlock()
		charge.account.pendingSize, owner.charge = charge.account.pendingSize-charge.size, quotaCharge{}
	}
}
