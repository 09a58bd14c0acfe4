package shard

import (
	"context"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// maxSearchedEntryCount bounds the entries that are read to find the name of an inode.
const maxSearchedEntryCount = 256 << 10

// Locate returns the ownership of an inode. Only the leader knows its write rates.
func (replica *Replica) Locate(ctx context.Context, request *metapb.LocateRequest) (*metapb.Location, error) {
	if request.IsCurrent {
		if _, err := replica.group.ReadIndex(ctx); err != nil {
			return nil, err
		}
	}
	inode, location := volume.InodeID(request.Inode), &metapb.Location{}
	err := replica.withState(func() {
		chain, isFound := replica.state.GetChain(replica.store, inode)
		if !isFound {
			location.Errno = uint32(syscall.ESTALE)
			return
		}
		parent, _ := replica.state.GetParent(replica.store, inode)
		recordInode, record := replica.state.Records.Find(chain)
		location.Parent, location.RecordInode, location.Record = uint64(parent), uint64(recordInode), record
		location.OwnerRegion = uint32(replica.state.GetOwner(chain))
		if replica.migration.traffic != nil {
			location.WriteRates = replica.migration.traffic.GetRates(inode)
		}
	})
	if err == nil && request.Child != 0 {
		location.ChildName, err = replica.findName(inode, request.Child)
	}
	return location, err
}

// findName returns a name of child in directory, or nil.
func (replica *Replica) findName(directory volume.InodeID, child uint64) ([]byte, error) {
	snapshot, err := replica.NewSnapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	afterName := ""
	for range maxSearchedEntryCount / maxPageSize {
		entries, isEnd, errno := namespace.ReadDirectory(snapshot, directory, afterName, maxPageSize)
		for _, entry := range entries {
			if entry.Inode == child {
				return entry.Name, nil
			}
			afterName = string(entry.Name)
		}
		if isEnd || errno != 0 {
			break
		}
	}
	return nil, nil
}
