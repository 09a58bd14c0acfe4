package shardstate

import (
	"encoding/binary"

	"github.com/kivane/kivo/internal/kv"
	"github.com/kivane/kivo/internal/volume"
)

func loadVersion(store kv.Reader) volume.ClusterVersion {
	if value, isFound := store.Get([]byte{versionPrefix}); isFound {
		return volume.ClusterVersion(binary.BigEndian.Uint32(value))
	}
	return volume.ClusterVersion1
}

func (state *State) raiseVersion(store kv.Writer, version volume.ClusterVersion) {
	if version > state.Version {
		state.Version = version
		store.Set([]byte{versionPrefix}, binary.BigEndian.AppendUint32(nil, uint32(version)))
	}
}
