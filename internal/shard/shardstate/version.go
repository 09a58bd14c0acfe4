package shardstate

import (
	"encoding/binary"

	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

func loadVersion(store kv.Reader) volume.ClusterVersion {
	if value, isFound := store.Get([]byte{versionPrefix}); isFound {
		return volume.ClusterVersion(binary.BigEndian.Uint32(value))
	}
	return volume.ClusterVersion1
}

// raiseVersion panics if this build does not support version, because a replica cannot skip an entry.
func (state *State) raiseVersion(store kv.Writer, version volume.ClusterVersion) {
	if err := version.CheckSupported(); err != nil {
		panic(err)
	}
	if state.Version < volume.ClusterVersion2 && version >= volume.ClusterVersion2 {
		namespace.UpgradeToVersion2(store)
	}
	if version > state.Version {
		state.Version = version
		store.Set([]byte{versionPrefix}, binary.BigEndian.AppendUint32(nil, uint32(version)))
	}
}
