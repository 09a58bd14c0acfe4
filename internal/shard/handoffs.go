package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/ownership"
	"github.com/kivane/kivo/internal/volume"
)

// The events of this file need a replica with state.

// StartOwnershipRound returns a round of the ownership policy, or nil unless the replica leads.
// The caller starts one round per ownership.BucketDuration, once the previous one has ended.
func (replica *Replica) StartOwnershipRound(now time.Time) *OwnershipRound {
	if !replica.role.IsLeader {
		replica.migration = nil
		return nil
	}
	if replica.migration == nil {
		replica.migration = newMigrationPlanner(replica.id, now)
	}
	return replica.migration.startRound(replica.state.Records)
}

// AdoptOwnershipPlan proposes the handoffs of the current round, whose Plan has returned. One of a record that has changed since fails.
func (replica *Replica) AdoptOwnershipPlan(round *OwnershipRound, now time.Time) {
	replica.proposeHandoffs(now, replica.migration.adoptPlan(replica.state.Records, round, now)...)
	replica.migration.pins.advance(replica.store, round)
}

// CompareWithParents makes inodes, which are some of the current round's, follow their parents in this shard.
func (replica *Replica) CompareWithParents(round *OwnershipRound, inodes []volume.InodeID, now time.Time) {
	for _, inode := range inodes {
		if handoff := replica.migration.compareWithParent(replica.state, replica.store, round, inode, now); handoff != nil {
			replica.proposeHandoffs(now, handoff)
		}
	}
}

// FollowForeignParents acts on another shard's response to a request of the current round.
func (replica *Replica) FollowForeignParents(request *metapb.TrafficRequest, response *metapb.TrafficResponse, now time.Time) {
	if len(response.ParentRecords) == len(request.Children) {
		replica.proposeHandoffs(now, replica.migration.followForeignParents(replica.state.Records, request, response, now)...)
	}
}

// ExchangeTraffic counts the writes below children that other shards store, and returns the records of their parents.
func (replica *Replica) ExchangeTraffic(request *metapb.TrafficRequest, now time.Time) *metapb.TrafficResponse {
	replica.addRecords(request.PinnedChildren, now)
	response := &metapb.TrafficResponse{LastHandoffIndex: replica.lastHandoffIndex}
	for _, child := range request.Children {
		chain, isFound := replica.state.GetChain(replica.store, volume.InodeID(child.Parent))
		_, record := replica.state.Records.Find(chain)
		response.ParentRecords = append(response.ParentRecords, record)
		if isFound && replica.migration != nil {
			replica.migration.importTraffic(child, chain)
		}
	}
	return response
}

// addRecords gives each of inodes that has no record a copy of the one that governs it.
func (replica *Replica) addRecords(inodes []uint64, now time.Time) {
	for _, inode := range inodes {
		chain, isFound := replica.state.GetChain(replica.store, volume.InodeID(inode))
		if recordInode, record := replica.state.Records.Find(chain); isFound && recordInode != volume.InodeID(inode) {
			replica.proposeHandoffs(now, &metapb.SetRecord{Inode: inode, ExpectedVersion: record.Version, Record: ownership.NewFollowingRecord(record)})
		}
	}
}

func (replica *Replica) proposeHandoffs(now time.Time, handoffs ...*metapb.SetRecord) {
	for _, handoff := range handoffs {
		if replica.proposals.isFull() {
			return
		}
		command := &metapb.Command{Kind: &metapb.Command_SetRecord{SetRecord: handoff}}
		replica.propose(&metapb.LogEntry{Kind: &metapb.LogEntry_Command{Command: command}}, &proposal{
			isAbandoned: func() bool { return !replica.role.IsLeader },
		}, now)
	}
}

// observeHandoff notes an applied change of a record, which subtrees below it may follow.
func (replica *Replica) observeHandoff(entry *appliedEntry) {
	if entry.GetCommand().GetSetRecord() == nil || entry.Command.Errno != 0 {
		return
	}
	replica.lastHandoffIndex = entry.index
	if replica.migration != nil {
		replica.migration.isSweepDue = true
	}
	if entry.Incarnation == replica.self.incarnation && len(entry.Losses) > 0 {
		replica.Metrics.handoffs.Inc()
	}
}
