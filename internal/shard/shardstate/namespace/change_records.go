package namespace

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/shard/shardstate/changelog"
	"github.com/kivane/kivo/internal/volume"
)

// The functions of this file describe a mutation to Context.ChangeLog. They neither read nor write the store.

// recordWrite records what write has done to target.
func (m *mutation) recordWrite(target writeTarget, write *metapb.Write) {
	file := target.file
	if target.directory != nil {
		m.ChangeLog.Add(m.Index, changelog.Change{
			Kind: metapb.ChangeKind_CHANGE_KIND_CREATED, Directory: target.directory.id(), Name: write.Create.Name,
			Inode: uint64(file.id()), Type: syscall.S_IFREG, Tenant: file.Attributes.Tenant,
		})
	}
	switch change := write.Attributes; {
	case changesContent(write):
		m.recordFileChange(metapb.ChangeKind_CHANGE_KIND_SAVED, file)
	case !target.isNew && change != nil && (setsTimes(change) || change.Mode != nil || change.Uid != nil || change.Gid != nil || change.ClearsPrivileges):
		m.recordFileChange(metapb.ChangeKind_CHANGE_KIND_ATTRIBUTES, file)
	}
}

// recordFileChange ignores all but regular files that have a name.
func (m *mutation) recordFileChange(kind metapb.ChangeKind, file *inodeRecord) {
	attributes := file.Attributes
	if file.fileType() != syscall.S_IFREG || attributes.LinkCount == 0 {
		return
	}
	directory := volume.InodeID(attributes.Parent)
	if attributes.LinkCount > 1 {
		directory = changelog.AnyDirectory
	}
	m.ChangeLog.Add(m.Index, changelog.Change{Kind: kind, Directory: directory, Inode: attributes.Inode, Type: syscall.S_IFREG, Tenant: attributes.Tenant})
}

// listChanges returns the changes of the local names. It follows build.
func (s *stage) listChanges() (changes []changelog.Change) {
	for position, step := range s.steps {
		if s.entries[position] != nil && !posix.IsCheckOnly(step) {
			if change, isPresent := s.describeStep(position); isPresent {
				changes = append(changes, change)
			}
		}
	}
	return changes
}

func getIntentID(id *metapb.TransactionID) changelog.IntentID {
	return changelog.IntentID{Session: id.GetSession(), Number: id.GetNumber()}
}

// recordPrepare follows the build of a transaction with several participants.
func (s *stage) recordPrepare() {
	if s.Version.RecordsChangesAtPrepare() {
		s.ChangeLog.AddIntent(s.Index, getIntentID(s.transaction.Id), s.listChanges())
	} else {
		s.ChangeLog.DeferIntent(getIntentID(s.transaction.Id))
	}
}

// recordCommit records the changes of the local names, unless their prepare has.
func (s *stage) recordCommit() {
	switch {
	case !s.isResolving || s.ChangeLog.TakeDeferredIntent(getIntentID(s.transaction.Id)) || !s.Version.RecordsChangesAtPrepare():
		for _, change := range s.listChanges() {
			s.ChangeLog.Add(s.Index, change)
		}
	case s.ChangeLog.ResolveIntent(s.Index, getIntentID(s.transaction.Id), changelog.StatusCommitted):
	case len(s.listChanges()) > 0:
		// The prepare preceded this log. Other replicas may have the changes, and positions must agree with theirs.
		s.ChangeLog.SkipEntry(s.Index)
	}
}

// describeStep returns the change of the local name of the step at position. A rename within one directory is one change.
func (s *stage) describeStep(position int) (_ changelog.Change, isPresent bool) {
	step, previous := s.steps[position], s.entries[position]
	findOtherStep := func(isMatch func(*metapb.EntryStep) bool) *metapb.EntryStep {
		if index := slices.IndexFunc(s.steps, func(other *metapb.EntryStep) bool { return !posix.IsCheckOnly(other) && isMatch(other) }); index >= 0 {
			return s.steps[index]
		}
		return nil
	}
	change := changelog.Change{
		Directory: volume.InodeID(step.Directory), Name: step.Name, Inode: step.Inode, Type: step.Type,
		Tenant: s.records[volume.InodeID(step.Directory)].Attributes.Tenant,
	}
	if step.Inode == 0 {
		change.Inode, change.Type = previous.Inode, previous.Type
		switch target := findOtherStep(func(other *metapb.EntryStep) bool { return other.Inode == previous.Inode }); {
		case target == nil:
			change.Kind = metapb.ChangeKind_CHANGE_KIND_REMOVED
		case target.Directory == step.Directory:
			return change, false
		default:
			change.Kind = metapb.ChangeKind_CHANGE_KIND_MOVED_OUT
		}
		return change, true
	}
	switch source := findOtherStep(func(other *metapb.EntryStep) bool { return other.ExpectedInode == step.Inode }); {
	case source == nil:
		change.Kind = metapb.ChangeKind_CHANGE_KIND_CREATED
	case source.Directory == step.Directory && source.Inode == 0:
		change.Kind, change.OldName = metapb.ChangeKind_CHANGE_KIND_RENAMED, source.Name
	default:
		change.Kind = metapb.ChangeKind_CHANGE_KIND_MOVED_IN
	}
	if previous.Type == syscall.S_IFREG {
		change.ReplacedFile = previous.Inode
	}
	return change, true
}

// recordOrphan records the loss of the last link of a directory. That of a file shows in the shard of its name.
func (m *mutation) recordOrphan(record *inodeRecord) {
	if posix.IsDirectory(record.fileType()) {
		m.ChangeLog.Add(m.Index, changelog.Change{Kind: metapb.ChangeKind_CHANGE_KIND_DIRECTORY_REMOVED, Directory: record.id(), Tenant: record.Attributes.Tenant})
	}
}
