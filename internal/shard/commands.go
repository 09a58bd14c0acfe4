package shard

import (
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// Execute applies command at least once, and calls onReleased when its changes are released. The command is resent until isAbandoned.
func (replica *Replica) Execute(command *metapb.Command, isAbandoned func() bool, onReleased func(*metapb.CommandResult), now time.Time) error {
	return replica.ExecuteBefore(command, time.Time{}, isAbandoned, onReleased, now)
}

// ExecuteBefore is Execute for a command that no leader may append after appendDeadline, unless that is zero.
func (replica *Replica) ExecuteBefore(
	command *metapb.Command, appendDeadline time.Time, isAbandoned func() bool, onReleased func(*metapb.CommandResult), now time.Time,
) error {
	return replica.commit(&metapb.LogEntry{Kind: &metapb.LogEntry_Command{Command: command}}, appendDeadline, isAbandoned, func(entry *appliedEntry) {
		condition := replica.release.getEntryCondition(entry)
		// The next holder of a fenced session's lock must see that session's writes, wherever it runs.
		// A recovery query vouches for an intent, whose prepare may not be released yet.
		if command.GetFence() != nil || len(command.GetNamespace().GetQueries()) > 0 {
			condition.AddCumulative(entry.index)
		}
		replica.awaitRelease(condition, nil, func() { onReleased(entry.Command) })
	}, now)
}

// Barrier calls onReleased once the replica has applied every entry that was
// committed before the call, and no client can read what those entries replaced.
func (replica *Replica) Barrier(isAbandoned func() bool, onReleased func(), now time.Time) error {
	return replica.commit(&metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: &metapb.Acquire{IsBarrier: true}}}, time.Time{}, isAbandoned, func(entry *appliedEntry) {
		var condition lease.Condition
		condition.AddCumulative(entry.index)
		replica.awaitRelease(condition, nil, onReleased)
	}, now)
}

func (replica *Replica) commit(entry *metapb.LogEntry, appendDeadline time.Time, isAbandoned func() bool, onApplied func(*appliedEntry), now time.Time) error {
	switch {
	case entry.SizeVT() > volume.MaxOperationSize:
		return raftgroup.ErrTooLarge
	case replica.state == nil:
		return ErrUnavailable
	}
	replica.propose(entry, &proposal{appendDeadline: appendDeadline, isAbandoned: isAbandoned, onApplied: onApplied}, now)
	return nil
}

// Locate returns the ownership of inode. Only the leader knows its write rates. The replica must have state.
func (replica *Replica) Locate(inode volume.InodeID) *metapb.Location {
	chain, isFound := replica.state.GetChain(replica.store, inode)
	if !isFound {
		return &metapb.Location{Errno: uint32(syscall.ESTALE)}
	}
	parent, _ := replica.state.GetParent(replica.store, inode)
	recordInode, record := replica.state.Records.Find(chain)
	location := &metapb.Location{Parent: uint64(parent), RecordInode: uint64(recordInode), Record: record, OwnerRegion: uint32(replica.state.GetOwner(chain))}
	attributes, _ := namespace.GetAttributes(replica.store, inode)
	if location.Tenant, location.Type = attributes.GetTenant(), attributes.GetMode()&syscall.S_IFMT; !isDirectory(attributes) {
		chain = chain[1:]
	}
	for region := range volume.AllRegions.All() {
		if retention := replica.state.Leases.FindRetention(chain, region); retention != nil {
			location.Retentions = append(location.Retentions, retention)
		}
	}
	if replica.migration != nil {
		location.WriteRates = replica.migration.getWriteRates(inode)
	}
	return location
}
