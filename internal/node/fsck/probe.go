package fsck

import (
	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// MaxProbeItemCount bounds the items of each kind in one probe.
const MaxProbeItemCount = 4096

// AnswerProbe reads the requested items from a shard's state.
func AnswerProbe(store kv.Reader, request *fsckpb.ProbeRequest) *fsckpb.ProbeResponse {
	response := &fsckpb.ProbeResponse{Index: namespace.GetUsage(store).Index}
	for _, inode := range request.Inodes {
		attributes, _ := namespace.GetAttributes(store, volume.InodeID(inode))
		isUndecided := namespace.IsBlocked(store, volume.InodeKey(volume.InodeID(inode)))
		response.Inodes = append(response.Inodes, &fsckpb.InodeState{Attributes: attributes, IsUndecided: isUndecided})
	}
	for _, remote := range request.Entries {
		directory, name := volume.InodeID(remote.GetDirectory()), string(remote.GetEntry().GetName())
		entry, _ := namespace.Lookup(store, directory, name)
		if namespace.IsBlocked(store, volume.NameKey(directory, name)) {
			entry = nil
		}
		response.EntryInodes = append(response.EntryInodes, entry.GetInode())
	}
	snapshots := namespace.LoadCatalog(store)
	for _, chunk := range request.Chunks {
		response.IsChunkReferenced = append(response.IsChunkReferenced, snapshots.IsChunkNeeded(store, chunk))
	}
	return response
}
