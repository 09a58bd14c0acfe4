package namespace

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// inodeRecord is a decoded inode. Its timestamps, layers and symlink target are replaced, never modified.
type inodeRecord struct{ metapb.InodeRecord }

func (record *inodeRecord) id() volume.InodeID { return volume.InodeID(record.Attributes.Inode) }
func (record *inodeRecord) fileType() uint32   { return record.Attributes.Mode & syscall.S_IFMT }

// allocateInode returns an empty record with empty attributes, in one allocation.
func allocateInode() *inodeRecord {
	allocated := &struct {
		record     inodeRecord
		attributes metapb.Attributes
	}{}
	allocated.record.Attributes = &allocated.attributes
	return &allocated.record
}

// readInode returns the record that the store shares, which must not be modified, or nil if the shard has no such inode.
func readInode(store kv.Reader, inode volume.InodeID) *inodeRecord {
	record := kv.Load[inodeRecord](store, makeInodeKey(inode))
	if record != nil && record.Attributes.GetInode() != uint64(inode) {
		panicCorrupt("the record of inode %d describes inode %d", inode, record.Attributes.GetInode())
	}
	return record
}

// loadInode is readInode for a caller that changes the record. Changes take effect with saveInode.
func loadInode(store kv.Reader, inode volume.InodeID) *inodeRecord {
	if shared := readInode(store, inode); shared != nil {
		return shared.clone()
	}
	return nil
}

// saveInode gives record to the store. A caller that changes it again must save it again before anything reads the inode.
func (m *mutation) saveInode(record *inodeRecord) {
	m.preserveInode(record)
	m.chargeSize(record)
	record.Attributes.AllocatedSize = min(record.StoredSize, record.Attributes.Size)
	kv.Put(m.store, makeInodeKey(record.id()), record)
}

// clone copies every part that is modified in place.
func (record *inodeRecord) clone() *inodeRecord {
	cloned := allocateInode()
	attributes := cloned.Attributes
	copyMessage(cloned, record)
	copyMessage(attributes, record.Attributes)
	cloned.Attributes, cloned.Layers = attributes, slices.Clip(record.Layers)
	cloned.PendingWrites, cloned.Writers = cloneMessages(record.PendingWrites), cloneMessages(record.Writers)
	cloned.LastLoss, cloned.LastChange, cloned.LastAppend = record.LastLoss.CloneVT(), record.LastChange.CloneVT(), record.LastAppend.CloneVT()
	cloned.SoleWriter, cloned.Reservations = record.SoleWriter.CloneVT(), cloneMessages(record.Reservations)
	return cloned
}

// copyMessage is a shallow copy. That is safe for a generated message that reflection is not using.
func copyMessage[Message any](target, source *Message) { *target = *source }

func cloneMessages[Message interface{ CloneVT() Message }](messages []Message) []Message {
	if len(messages) == 0 {
		return nil
	}
	cloned := make([]Message, len(messages))
	for index, message := range messages {
		cloned[index] = message.CloneVT()
	}
	return cloned
}
