package shard

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

func newCause(index uint64, operation *metapb.Operation) lease.Cause {
	cause := lease.Cause{Index: index, Session: volume.SessionID(operation.GetSession()), Sequence: operation.GetSequence()}
	if transaction := operation.GetNamespace().GetTransaction(); len(transaction.GetEntries()) > 1 {
		cause.RenamedKeys = getChangedNames(transaction)
	}
	return cause
}

func getChangedNames(transaction *metapb.Transaction) (keys []volume.Key) {
	for _, step := range transaction.GetEntries() {
		if step.GetInode() != step.GetExpectedInode() {
			keys = append(keys, volume.NameKey(volume.InodeID(step.GetDirectory()), string(step.GetName())))
		}
	}
	return keys
}

// getExemption returns the recalls that the call, which may be nil, does not wait for. A listing waits
// for all: it bypasses the kernel's cached names, so it would omit a name that the next stat still finds.
func (current *call) getExemption() lease.Exemption {
	if current == nil || current.GetReadDirectory() != nil {
		return lease.Exemption{}
	}
	exemption := lease.Exemption{Session: current.attachment.connection.GetSession()}
	change := current.GetOperation().GetNamespace()
	if lookup := current.GetLookup(); lookup != nil {
		exemption.Names = []volume.Key{volume.NameKey(volume.InodeID(lookup.GetDirectory()), string(lookup.GetName()))}
	} else if create := change.GetWrite().GetCreate(); create.GetIsExclusive() {
		exemption.Names = []volume.Key{volume.NameKey(volume.InodeID(create.GetDirectory()), string(create.GetName()))}
	} else {
		exemption.Names = getChangedNames(change.GetTransaction())
	}
	return exemption
}
