package driver

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// maxSearchedEntryCount bounds the entries that are read, in pages of searchPageSize, to find the name of an inode.
const maxSearchedEntryCount, searchPageSize = 256 << 10, 2048

// Locate returns the ownership of an inode. Only the leader knows its write rates.
func (driver *Driver) Locate(ctx context.Context, request *metapb.LocateRequest) (location *metapb.Location, err error) {
	if request.IsCurrent {
		if _, err := driver.group.ReadIndex(ctx); err != nil {
			return nil, err
		}
	}
	inode := volume.InodeID(request.Inode)
	err = driver.handleWithState(func(time.Time) { location = driver.replica.Locate(inode) })
	if err == nil && request.Child != 0 {
		location.ChildName, err = driver.findName(inode, request.Child)
	}
	return location, err
}

// findName returns a name of child in directory, or nil.
func (driver *Driver) findName(directory volume.InodeID, child uint64) ([]byte, error) {
	snapshot, err := driver.NewSnapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	afterName := ""
	for range maxSearchedEntryCount / searchPageSize {
		entries, isEnd, errno := namespace.ReadDirectory(snapshot, directory, afterName, searchPageSize)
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
