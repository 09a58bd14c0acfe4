package raftgroup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// maxBootCount bounds the boot history.
const maxBootCount = 256

// localDisk is the identity and the history of this node's disk.
type localDisk struct {
	record *raftgrouppb.DiskRecord
	// syncCount is that of the last durable log write.
	syncCount uint64
	// isValidated is set while replicas may run.
	isValidated bool
}

func getInitialMapDigest(initialMap *clusterpb.ClusterMap) uint64 {
	return xxh3.Hash(mustMarshal(&clusterpb.ClusterMap{Shards: initialMap.Shards, Control: initialMap.Control}))
}

// openLocalDisk validates the disk record and adds this boot to it.
func openLocalDisk(config *NodeConfig) (localDisk, error) {
	digest, record := getInitialMapDigest(config.InitialMap), &raftgrouppb.DiskRecord{}
	if !readRecord(config.Store, []byte{diskRecordTag}, record) {
		record = &raftgrouppb.DiskRecord{Version: formatVersion, Node: uint32(config.ID), InitialMapDigest: digest}
	}
	switch {
	case record.Version != formatVersion:
		return localDisk{}, fmt.Errorf("has format version %d, expected %d", record.Version, formatVersion)
	case record.Node != uint32(config.ID):
		return localDisk{}, fmt.Errorf("belongs to node %d, not to node %d", record.Node, config.ID)
	case record.InitialMapDigest != digest:
		return localDisk{}, errors.New("was created with another shard count or list of initial nodes than the cluster configuration has")
	}
	syncCount := readSyncCount(config.Store)
	record.Boots = append(record.Boots, &raftgrouppb.Boot{Nonce: config.Random.Uint64(), StartSyncCount: syncCount})
	record.Boots = record.Boots[max(len(record.Boots)-maxBootCount, 0):]
	config.Store.WriteLog(encodeRecord([]byte{diskRecordTag}, record))
	return localDisk{record: record, syncCount: syncCount}, nil
}

func (disk *localDisk) getBootNonce() uint64 {
	return disk.record.Boots[len(disk.record.Boots)-1].Nonce
}

func (disk *localDisk) getPosition() *raftgrouppb.DiskPosition {
	return &raftgrouppb.DiskPosition{Generation: disk.record.Generation, BootNonce: disk.getBootNonce(), SyncCount: disk.syncCount}
}

// hasLostState reports whether a peer has seen position, and disk has never been there.
func hasLostState(disk *raftgrouppb.DiskRecord, position *raftgrouppb.DiskPosition) bool {
	if position == nil || position.Generation != disk.Generation {
		// An earlier generation's loss has been handled.
		return position.GetGeneration() > disk.Generation
	}
	boots := disk.Boots
	index := slices.IndexFunc(boots, func(boot *raftgrouppb.Boot) bool { return boot.Nonce == position.BootNonce })
	if index < 0 {
		isOlderThanHistory := len(boots) == maxBootCount && position.SyncCount <= boots[0].StartSyncCount
		return !isOlderThanHistory
	}
	return index < len(boots)-1 && position.SyncCount > boots[index+1].StartSyncCount
}
