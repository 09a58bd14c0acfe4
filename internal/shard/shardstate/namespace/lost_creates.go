package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// These are the rules of cluster version 4. From version 5, the mark of a file that does not exist fails with EIDRM, as does a restoration.
// A client of version 4 then takes its create for committed and unlinked, and shows no placeholder.
//
// An accepted create that is lost leaves no inode for the mark of its writes. Its client restores it as an empty file if the name
// is absent and cannot have been removed since. Otherwise the mark follows the name: had the create applied, a later open
// without O_TRUNC or O_EXCL would have found its file. So the file that such an open creates continues the name, and takes the mark,
// whichever applies first. Any other file under that name has replaced the lost content, and stays unmarked.

// NamesLostCreate reports whether write names the create of its inode, and is at most a mark.
func NamesLostCreate(version volume.ClusterVersion, write *metapb.Write) bool {
	return version.HasAcceptedCreates() && write.GetLostCreate() != nil &&
		write.Create == nil && write.Writer == nil && write.Attributes == nil && write.AbandonedSequence == 0 && !changesContent(write)
}

// findContinuingFile returns the file that has continued the name of write.LostCreate. It fails as described at Write.lost_create.
func (m *mutation) findContinuingFile(write *metapb.Write, result *metapb.NamespaceResult) (*inodeRecord, syscall.Errno) {
	lost, directory := write.LostCreate, volume.InodeID(write.LostCreate.Directory)
	if posix.CheckName(lost.Name) != 0 || !m.isLocal(directory) {
		return nil, syscall.EINVAL
	}
	if m.IsInodeCollected || !m.Version.RestoresLostCreates() {
		return nil, syscall.EIDRM
	}
	if checkDirectory(readInode(m.store, directory)) != 0 {
		return nil, syscall.ESTALE
	}
	entry := loadEntry(m.store, directory, string(lost.Name))
	if entry.Inode == 0 {
		return nil, syscall.ENOENT
	}
	if entry.Origin == metapb.EntryOrigin_ENTRY_ORIGIN_CREATE && write.MarksLostWrites {
		if file := loadInode(m.store, volume.InodeID(entry.Inode)); file != nil && file.ContinuesName {
			return file, 0
		}
	}
	result.Inode = entry.Inode
	return nil, syscall.EEXIST
}

// NameHistory is what the tombstones show of a name since the acceptance of a lost create.
type NameHistory uint8

// The values of NameHistory.
const (
	NameHistoryUnknown NameHistory = iota
	NameUnremoved
	NameRemoved
)

// checkRestoration applies Create.is_restoration.
func (m *mutation) checkRestoration(directory *inodeRecord, write *metapb.Write) syscall.Errno {
	switch {
	case !write.Create.IsRestoration:
	case m.Version.HasAcceptedCreates() && !m.Version.RestoresLostCreates():
		return syscall.EIDRM
	case m.NameHistory == NameUnremoved:
	case m.NameHistory == NameRemoved:
		return syscall.EIDRM
	case volume.GetFirstWriteToken(directory.LastRemovalIndex) > write.Fence.GetToken():
		return syscall.ECANCELED
	}
	return 0
}

// continueName applies Create.continues_name to the new file.
func (m *mutation) continueName(file *inodeRecord, create *metapb.Create) {
	file.ContinuesName = create.ContinuesName && m.Version.RestoresLostCreates()
	if m.IsNameLost && !create.IsTruncating && !create.IsExclusive {
		// Every truncation of the file follows the lost changes.
		m.setLostWrites(file, 0)
	}
}
