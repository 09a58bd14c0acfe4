package writeback

import (
	"context"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// While a descriptor is open, no quota refuses the bytes that it has removed, unless its truncation has released them to other files.
//
// A truncation that starts an overwrite releases nothing: the shard reserves the previous size. Any other one is a trim, as a database
// makes, and releases what is then below the tenant's limit. Bytes that were above the limit are of no use to other files, so they stay
// with the descriptor. Writing them again cannot raise the usage above what it was before the trim.
//
// What stays with the descriptor and has no reservation is its refill range. That is the end of a trimmed tail, or the whole of an overwrite
// whose reservation has ended with its session. Growth within it needs no allowance, and the shard admits it for every kind of change.
// A descriptor that trims its file and then empties it has both ranges.

// uncommittedTrimError means that a quota may refuse a change, and that a buffered trim may free the space for it.
type uncommittedTrimError struct{ account *quotaAccount }

func (uncommittedTrimError) Error() string {
	return "the change must wait for the buffered truncations of its tenant"
}

// trim is the first truncation of a commit that frees quota. The zero value means that there is none.
type trim struct {
	tenant uint64
	// descriptor is nil for a truncation by path, which has no refill.
	descriptor *Descriptor
	// previousSize is the size of the file before it.
	previousSize uint64
	// freedExcessSize is from the result of the commit's last submission.
	freedExcessSize uint64
}

// classifyTruncationLocked precedes a truncation of a tenant's file of fileSize bytes in session. It sets reservesSize or trimmedSize if that shrinks the file.
func (requested *change) classifyTruncationLocked(fileSize uint64, session *router.Session) {
	descriptor, isShrinking := requested.descriptor, requested.end < fileSize
	if isShrinking && descriptor != nil && !descriptor.hasAddedBytes.Load() {
		requested.reservesSize = true
	}
	if isShrinking && !requested.reservesSize {
		requested.trimmedSize = fileSize
	}
	if requested.reservesSize && fileSize > 0 {
		if refill := descriptor.refill.Load(); refill.GetStart() > 0 || fileSize > refill.GetEnd() {
			if refill.GetStart() > 0 {
				descriptor.nextRefill = refill
			}
			descriptor.setRefillLocked(0, fileSize, session)
		}
	}
}

// setRefillLocked removes both ranges if the new one is empty. session is the one whose reservation covers it, or nil.
func (descriptor *Descriptor) setRefillLocked(start, end uint64, session *router.Session) {
	quota := &descriptor.file.quota
	if start >= end {
		descriptor.refill.Store(nil)
		descriptor.nextRefill = nil
		delete(quota.refillers, descriptor)
		return
	}
	if quota.refillers == nil {
		quota.refillers = map[*Descriptor]*router.Session{}
	}
	quota.refillers[descriptor] = session
	descriptor.refill.Store(&metapb.RefillRange{Start: start, End: end})
}

// setQuotaSizeLocked is the only assignment of fileQuota.size. It uses up the refill ranges, whoever has written the file.
// That of an overwrite stays whole until the file has reached its end, as the reservation does.
func (file *File) setQuotaSizeLocked(size uint64) {
	file.quota.size = size
	for descriptor, session := range file.quota.refillers {
		if refill, next := descriptor.refill.Load(), descriptor.nextRefill; size >= refill.End && next != nil {
			descriptor.nextRefill = nil
			descriptor.setRefillLocked(max(size, next.Start), next.End, nil)
		} else if size >= refill.End || refill.Start > 0 && size > refill.Start {
			descriptor.setRefillLocked(size, refill.End, session)
		}
	}
}

// findRefillLocked returns the range that covers most of the file's growth to finalSize in session, or nil.
func (file *File) findRefillLocked(session *router.Session, finalSize uint64) (best *metapb.RefillRange) {
	for descriptor, reservingSession := range file.quota.refillers {
		refill, next := descriptor.refill.Load(), descriptor.nextRefill
		if reservingSession == session {
			refill = nil
		} else if next != nil && next.Start == refill.End {
			refill = &metapb.RefillRange{Start: refill.Start, End: next.End}
		}
		for _, candidate := range [...]*metapb.RefillRange{refill, next} {
			if candidate.GetOverlap(file.quota.size, finalSize) > best.GetOverlap(file.quota.size, finalSize) {
				best = candidate
			}
		}
	}
	return best
}

// addTrimLocked records that changed has a trim by descriptor, which may be nil, from previousSize.
func (file *File) addTrimLocked(changed *commit, descriptor *Descriptor, previousSize uint64) {
	if changed.trim.previousSize == 0 {
		changed.trim = trim{tenant: file.quota.account.tenant, descriptor: descriptor, previousSize: previousSize}
		file.table.quotas.trimCount.Add(1)
	}
}

// finishTrimLocked follows the end of each commit. It adds the freed excess to the refill range of the trimming descriptor.
// The released bytes lie before that range, so the file gets them again only within the quota.
func (file *File) finishTrimLocked(finished *commit, err error) {
	trimmed := finished.trim
	if trimmed.previousSize == 0 {
		return
	}
	file.table.quotas.trimCount.Add(-1)
	descriptor := trimmed.descriptor
	if err != nil || descriptor == nil || descriptor.isReleased {
		return
	}
	// An unfinished overwrite covers the sizes up to overwriteEnd.
	previous, overwriteEnd := descriptor.refill.Load(), uint64(0)
	if previous != nil && previous.Start == 0 {
		previous, overwriteEnd = descriptor.nextRefill, previous.End
	}
	end := max(previous.GetEnd(), trimmed.previousSize)
	length := previous.GetOverlap(trimmed.previousSize, end) + trimmed.freedExcessSize
	start := max(end-min(end, length), file.quota.size, overwriteEnd, 1)
	if overwriteEnd == 0 {
		descriptor.setRefillLocked(start, end, nil)
	} else if trimmed.previousSize > overwriteEnd && start < end {
		descriptor.nextRefill = &metapb.RefillRange{Start: start, End: end}
	}
}

// commitTrims precedes growth that a quota may refuse. It waits for the buffered trims in the tenant of account, which may be nil.
func (table *Table) commitTrims(ctx context.Context, account *quotaAccount) error {
	if account == nil || table.quotas.trimCount.Load() == 0 {
		return nil
	}
	return table.commitMatching(ctx, func(candidate *commit) bool { return candidate.IsBuffered && candidate.trim.tenant == account.tenant })
}

// OverwriteState is the part of a Descriptor that decides which bytes it may write whatever the quota.
type OverwriteState struct {
	// Start and Size bound the refill range. Both are 0 if there is none.
	Start, Size uint64
	// HasAddedBytes is set after the descriptor's first write.
	HasAddedBytes bool
}

// GetOverwriteState never waits.
func (descriptor *Descriptor) GetOverwriteState() OverwriteState {
	refill := descriptor.refill.Load()
	return OverwriteState{Start: refill.GetStart(), Size: refill.GetEnd(), HasAddedBytes: descriptor.hasAddedBytes.Load()}
}

// InheritOverwrite continues the descriptor of a client that has died. state is that client's last result of GetOverwriteState.
func (descriptor *Descriptor) InheritOverwrite(state OverwriteState) {
	descriptor.file.mu.Lock()
	defer descriptor.file.mu.Unlock()
	descriptor.hasAddedBytes.Store(state.HasAddedBytes)
	descriptor.setRefillLocked(state.Start, state.Size, nil)
}
