package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// An accepted create that is lost leaves no inode for the mark of its writes. Its client restores it as an empty file if the name
// is absent and cannot have been removed since. Otherwise the mark follows the name: had the create applied, a later open
// without O_TRUNC or O_EXCL would have found its file. So the file that such an open creates continues the name, and takes the mark,
// whichever applies first. Any other file under that name has replaced the lost content, and stays unmarked.

// IsLostCreateMark reports whether write is only a mark, and names the create of its inode.
func IsLostCreateMark(version volume.ClusterVersion, write *metapb.Write) bool {
	return version.HasAcceptedCreates() && write.GetLostCreate() != nil && write.MarksLostWrites &&
		write.Create == nil && write.Writer == nil && write.Attributes == nil && write.AbandonedSequence == 0 && !changesContent(write)
}

// findContinuingFile returns the file that has continued the name of lost. It fails as described at Write.lost_create.
func (m *mutation) findContinuingFile(lost *metapb.Create, result *metapb.NamespaceResult) (*inodeRecord, syscall.Errno) {
	directory := volume.InodeID(lost.Directory)
	if posix.CheckName(lost.Name) != 0 || !m.isLocal(directory) {
		return nil, syscall.EINVAL
	}
	if checkDirectory(readInode(m.store, directory)) != 0 {
		return nil, syscall.ESTALE
	}
	entry := loadEntry(m.store, directory, string(lost.Name))
	if entry.Inode == 0 {
		return nil, syscall.ENOENT
	}
	if entry.Origin == metapb.EntryOrigin_ENTRY_ORIGIN_CREATE {
		if file := loadInode(m.store, volume.InodeID(entry.Inode)); file != nil && file.ContinuesName {
			return file, 0
		}
	}
	result.Inode = entry.Inode
	return nil, syscall.EEXIST
}

// mayRestoreRemovedName applies Create.is_restoration.
func (m *mutation) mayRestoreRemovedName(directory *inodeRecord, write *metapb.Write) bool {
	return write.Create.IsRestoration && !m.IsNameUnremoved && volume.GetFirstWriteToken(directory.LastRemovalIndex) > write.Fence.GetToken()
}

// continueName applies Create.continues_name to the new file.
func (m *mutation) continueName(file *inodeRecord, create *metapb.Create) {
	file.ContinuesName = create.ContinuesName && m.Version.HasAcceptedCreates()
	if m.IsNameLost && !create.IsTruncating && !create.IsExclusive {
		// Every truncation of the file follows the lost changes.
		m.setLostWrites(file, 0)
	}
}
