package namespace

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// applySideEffects follows changeAttributes, and decides what the client of write cannot know when it buffers the change.
func (m *mutation) applySideEffects(file *inodeRecord, write *metapb.Write, previousChangeTime *metapb.Timestamp, previousGroup uint32) {
	if m.Version < volume.ClusterVersion2 {
		return
	}
	attributes, change := file.Attributes, write.Attributes
	if change != nil && change.Mode == nil {
		attributes.Mode = posix.ClearChangedPrivileges(attributes.Mode, previousGroup, change)
	}
	if change.GetClearsPrivileges() && changesContent(write) && attributes.XattrCount > 0 {
		key := makeXattrKey(file.id(), []byte(posix.CapabilityXattr))
		if value, isPresent := m.store.Get(key); isPresent {
			attributes.XattrCount--
			file.XattrSize -= uint32(len(posix.CapabilityXattr) + len(value))
			m.deleteRow(key)
		}
	}
	// A link, an unlink, a rename or another append can commit while an earlier write is still buffered.
	if write.Create == nil && isEarlier(attributes.ChangeTime, previousChangeTime) {
		attributes.ChangeTime = m.now
		if write.Fence.GetIsAppend() && changesContent(write) {
			attributes.ModifyTime = m.now
		}
	}
}
