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
	if err != nil || request.Child == 0 && len(request.Children) == 0 {
		return location, err
	}
	names, err := driver.findNames(inode, append([]uint64{request.Child}, request.Children...))
	location.ChildName = names[request.Child]
	for _, child := range request.Children {
		location.ChildNames = append(location.ChildNames, names[child])
	}
	return location, err
}

// findNames returns a name in directory for each of children that it finds. It ignores 0.
func (driver *Driver) findNames(directory volume.InodeID, children []uint64) (map[uint64][]byte, error) {
	snapshot, err := driver.NewSnapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	names, isMissing := map[uint64][]byte{}, map[uint64]bool{}
	for _, child := range children {
		isMissing[child] = true
	}
	delete(isMissing, 0)
	afterName := ""
	for range maxSearchedEntryCount / searchPageSize {
		entries, isEnd, errno := namespace.ReadDirectory(snapshot, directory, afterName, searchPageSize)
		for _, entry := range entries {
			if afterName = string(entry.Name); isMissing[entry.Inode] {
				names[entry.Inode] = entry.Name
				delete(isMissing, entry.Inode)
			}
		}
		if isEnd || errno != 0 || len(isMissing) == 0 {
			break
		}
	}
	return names, nil
}
