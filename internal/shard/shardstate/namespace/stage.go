package namespace

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// stage computes one shard's part of a transaction in memory. A local
// transaction builds a stage and flushes it. A prepare builds one and keeps only
// its claims, as locks. The resolution builds it again and flushes it; the locks
// guarantee that it has the same outcome.
type stage struct {
	*mutation
	transaction *metapb.Transaction
	// claimant is nil during the resolution.
	claimant *metapb.Claimant
	// isResolving skips the lock checks, because the transaction holds the locks.
	isResolving bool

	claims []claim
	// ancestryDepth counts the levels that checkAncestry has visited.
	ancestryDepth int
	// steps are the transaction's entry steps, with the local ones expecting what their names hold.
	steps []*metapb.EntryStep
	// entries are the present entries of the local steps, by position in steps.
	entries []*metapb.DirectoryEntry
	// records are the inodes read so far, changed in place.
	records map[volume.InodeID]*inodeRecord
	// linked are the inodes whose links change, and directories those whose entries do.
	linked, directories []*inodeRecord
	created             *inodeRecord
}

// build checks the preconditions and computes the changes. It writes nothing.
func (s *stage) build(result *metapb.NamespaceResult) syscall.Errno {
	s.records = map[volume.InodeID]*inodeRecord{}
	if errno := s.checkPath(); errno != 0 {
		return errno
	}
	if errno := s.matchEntries(result); errno != 0 {
		return errno
	}
	if errno := s.checkParents(); errno != 0 {
		return errno
	}
	changes := slices.DeleteFunc(posix.DeriveLinkChanges(s.steps), func(change posix.LinkChange) bool { return !s.isLocal(change.Inode) })
	if errno := cmp.Or(s.checkLabels(changes, result), s.checkRemoteLinks()); errno != 0 {
		return errno
	}
	permissionErrno := s.checkPermissions(changes)
	for _, change := range changes {
		// A conflict comes first, because the permissions of a locked inode are undecided.
		if errno := s.changeLinks(change); errno != 0 && (permissionErrno == 0 || errno == errBlocked || errno == syscall.EAGAIN) {
			return errno
		}
	}
	if permissionErrno != 0 {
		return permissionErrno
	}
	if errno := s.changeDirectories(); errno != 0 {
		return errno
	}
	for _, change := range changes {
		if s.isResolving || !posix.IsDirectory(change.FileType) {
			continue
		}
		if errno := s.checkAncestors(change); errno != 0 {
			return errno
		}
	}
	for _, record := range s.linked {
		result.Inodes = append(result.Inodes, record.Attributes)
	}
	return 0
}

func (s *stage) addClaims(claims ...claim) syscall.Errno {
	if s.claims == nil {
		s.claims = make([]claim, 0, renameClaimCount)
	}
	s.claims = append(s.claims, claims...)
	if s.isResolving {
		return 0
	}
	return s.checkClaims(s.claimant, claims...)
}

func (s *stage) getRecord(inode volume.InodeID) *inodeRecord {
	record, isLoaded := s.records[inode]
	if !isLoaded {
		record = loadInode(s.store, inode)
		s.records[inode] = record
	}
	return record
}

// getAttributes returns nil unless inode is local and exists.
func (s *stage) getAttributes(inode uint64) *metapb.Attributes {
	if !s.isLocal(volume.InodeID(inode)) {
		return nil
	}
	if record := s.getRecord(volume.InodeID(inode)); record != nil {
		return record.Attributes
	}
	return nil
}

// matchEntries compares the local names with what the steps expect.
func (s *stage) matchEntries(result *metapb.NamespaceResult) syscall.Errno {
	s.steps = slices.Clone(s.transaction.Entries)
	s.entries = make([]*metapb.DirectoryEntry, len(s.steps))
	var observed []*metapb.ObservedEntry
	isMatch := true
	for position, step := range s.steps {
		directory := volume.InodeID(step.Directory)
		if !s.isLocal(directory) {
			continue
		}
		isChanged := !posix.IsCheckOnly(step) || step.ReplacesAnyLocalFile
		if errno := s.addClaims(newEntryClaims(directory, string(step.Name), isChanged)...); errno != 0 {
			return errno
		}
		entry := loadEntry(s.store, directory, string(step.Name))
		s.entries[position] = entry
		requiresOwnership := posix.RequiresOwnership(s.transaction.Caller, s.getAttributes(step.Directory))
		observed = append(observed, &metapb.ObservedEntry{Directory: step.Directory, Entry: entry, RequiresOwnership: requiresOwnership})
		hasOutdatedMode := isChanged && entry.Inode != 0 && !s.isResolving && step.RequiresOwnership != requiresOwnership
		if hasOutdatedMode || !s.acceptsEntry(step, entry) {
			isMatch = false
		} else if entry.Inode != step.ExpectedInode {
			s.steps[position] = step.CloneVT()
			s.steps[position].ExpectedInode, s.steps[position].ReplacesAnyLocalFile = entry.Inode, false
		}
	}
	if !isMatch {
		result.Entries = observed
		return syscall.EAGAIN
	}
	return 0
}

func (s *stage) acceptsEntry(step *metapb.EntryStep, entry *metapb.DirectoryEntry) bool {
	if !step.ReplacesAnyLocalFile {
		return entry.Inode == step.ExpectedInode
	}
	if entry.Inode == 0 {
		return step.Inode != 0
	}
	// A second link of an inode that the transaction moves needs another plan.
	isInvolved := slices.ContainsFunc(s.steps, func(other *metapb.EntryStep) bool {
		return other.Inode == entry.Inode || (other != step && other.ExpectedInode == entry.Inode)
	})
	return s.isLocal(volume.InodeID(entry.Inode)) && !posix.IsDirectory(entry.Type) && !isInvolved
}

func (s *stage) checkParents() syscall.Errno {
	for _, check := range s.transaction.ParentChecks {
		directory := volume.InodeID(check.GetDirectory())
		if !s.isLocal(directory) || s.isResolving {
			continue
		}
		if errno := s.addClaims(claim{key: volume.SubtreeKey(directory), isShared: true}); errno != 0 {
			return errno
		}
		if record := s.getRecord(directory); record == nil || record.Attributes.Parent != check.Parent {
			return syscall.EAGAIN
		}
	}
	return 0
}

func (s *stage) changeLinks(change posix.LinkChange) syscall.Errno {
	if errno := s.addClaims(newExclusiveClaim(volume.InodeKey(change.Inode))); errno != 0 {
		return errno
	}
	record := s.getRecord(change.Inode)
	switch {
	case s.transaction.NewInode.GetInode() == uint64(change.Inode):
		if record != nil || !s.isResolving && s.isBeingErased(change.Inode) {
			return syscall.EINVAL
		}
		record = s.newInode(s.transaction.NewInode)
		s.created = record
		if s.Version.HasAccessControl() {
			record.Attributes.Tenant = s.transaction.Tenant // The shard of the directory takes that one's label instead.
		}
	case record == nil || record.Attributes.LinkCount == 0:
		return syscall.ENOENT
	case change.To != 0 && change.FileType != record.fileType():
		return syscall.EINVAL
	}
	if change.To == 0 && !s.isResolving {
		isExpected := slices.ContainsFunc(s.transaction.Entries, func(step *metapb.EntryStep) bool { return step.ExpectedInode == uint64(change.Inode) })
		if errno := s.checkObservedIndex(record, isExpected); errno != 0 {
			return errno
		}
	}
	changeLinkCount := s.changeFileLinkCount
	if posix.IsDirectory(record.fileType()) {
		changeLinkCount = s.changeDirectoryLinkCount
	}
	if errno := changeLinkCount(record, change); errno != 0 {
		return errno
	}
	// Only the directory's shard can verify a remote entry. Counting them ensures
	// that a faulty client cannot remove an inode that a local entry names.
	if change.From != 0 && !s.isLocal(change.From) {
		if record.RemoteLinkCount == 0 {
			return syscall.EAGAIN
		}
		record.RemoteLinkCount--
	}
	if change.To != 0 && !s.isLocal(change.To) {
		record.RemoteLinkCount++
	}
	s.changeParent(record, change)
	s.touchInode(record)
	s.linked = append(s.linked, record)
	return 0
}

// changeParent keeps a file that is published by link and unlink in its directory's subtree. Without a parent, the hub would own it.
func (s *stage) changeParent(record *inodeRecord, change posix.LinkChange) {
	from, to, parent := uint64(change.From), uint64(change.To), record.Attributes.Parent
	switch {
	case s.Version < volume.ClusterVersion2:
		if parent == from || parent == 0 {
			record.Attributes.Parent = to
		}
		return
	case parent == from && from != 0 && to == 0:
		record.Attributes.Parent, record.NextParent = record.NextParent, 0
	case parent == from || parent == 0:
		record.Attributes.Parent = to
	case record.NextParent == from || to != 0:
		record.NextParent = to
	}
	if record.fileType() == syscall.S_IFREG && record.Attributes.Parent != parent {
		record.FirstParent = cmp.Or(record.FirstParent, parent)
	}
}

func (s *stage) changeFileLinkCount(record *inodeRecord, change posix.LinkChange) syscall.Errno {
	switch {
	case change.To == 0:
		record.Attributes.LinkCount--
		return 0
	case record.HasLostWrites:
		return syscall.EIO
	case change.From != 0:
	case record.Attributes.LinkCount >= MaxLinkCount:
		return syscall.EMLINK
	default:
		record.Attributes.LinkCount++
	}
	return s.checkWriters(record)
}

func (s *stage) changeDirectoryLinkCount(record *inodeRecord, change posix.LinkChange) syscall.Errno {
	listingClaim := newExclusiveClaim(volume.ListingKey(change.Inode))
	switch {
	case record == s.created:
		record.Attributes.LinkCount = 2
		return s.addClaims(listingClaim)
	case change.From == 0:
		return syscall.EPERM
	case record.Attributes.Parent != uint64(change.From):
		return syscall.EAGAIN
	case change.To == 0:
		record.Attributes.LinkCount = 0
		errno := s.addClaims(listingClaim)
		if record.EntryCount > 0 {
			return cmp.Or(errno, syscall.ENOTEMPTY)
		}
		return errno
	case change.IsMove():
		if errno := s.addClaims(newExclusiveClaim(volume.SubtreeKey(change.Inode))); errno != 0 {
			return errno
		}
		return s.checkAncestryClaims(change.From)
	}
	return 0
}

func (s *stage) changeDirectories() syscall.Errno {
	for position, step := range s.steps {
		if s.entries[position] == nil {
			continue
		}
		directory := s.getRecord(volume.InodeID(step.Directory))
		if errno := checkDirectory(directory); errno != 0 {
			return errno
		}
		if posix.IsCheckOnly(step) {
			continue
		}
		if s.exceedsSiblingLimit(directory) {
			return syscall.EXDEV
		}
		if s.hasOutdatedGroup(directory) {
			return syscall.EAGAIN
		}
		if s.created != nil {
			posix.InheritGroup(directory.Attributes, s.created.Attributes)
			s.created.Attributes.Tenant = directory.Attributes.Tenant
		}
		s.accountEntry(directory, s.entries[position].Type, step.Type)
		s.directories = append(s.directories, directory)
	}
	return 0
}

// hasOutdatedGroup reports whether the new inode has inherited another group than parent passes on.
// A later change of parent follows the transaction, whose intent blocks every read of the name and the listing.
func (s *stage) hasOutdatedGroup(parent *inodeRecord) bool {
	expected := s.transaction.GroupInheritance
	if expected == nil || s.isResolving || !s.Version.ChecksGroupInheritance() {
		return false
	}
	actual := posix.GetGroupInheritance(parent.Attributes)
	return actual.IsSetGroupId != expected.IsSetGroupId || actual.Gid != expected.Gid
}

// exceedsSiblingLimit counts every intent on a name of parent as a subdirectory.
func (s *stage) exceedsSiblingLimit(parent *inodeRecord) bool {
	limit := int(s.transaction.SiblingLimit)
	return limit != 0 && !s.isResolving && int(parent.Attributes.LinkCount)-2+len(loadHolders(s.store, volume.ListingKey(parent.id()))) >= limit
}

// checkAncestors refuses a cycle within the shard, which transactions that lack parent checks
// could create. Walks up the parent chain rely on there being none. A move also claims the
// ancestors, as its parent checks should have, so that two undecided moves cannot form one.
func (s *stage) checkAncestors(change posix.LinkChange) syscall.Errno {
	record, needsClaims := s.getRecord(change.Inode), change.IsMove()
	for range posix.MaxDirectoryDepth {
		if record == nil || !s.isLocal(volume.InodeID(record.Attributes.Parent)) {
			return 0
		}
		parent := volume.InodeID(record.Attributes.Parent)
		if record = s.getRecord(parent); record != nil && parent == change.Inode {
			return syscall.EINVAL
		}
		// Like parent checks, the claims end below the old parent or the root, which for a tenant is its own.
		needsClaims = needsClaims && parent != change.From && parent != volume.RootInode &&
			(s.Tenant == 0 || record != nil && record.Attributes.Tenant == uint64(s.Tenant) && !s.Tenants.isRoot(record.Attributes))
		key := volume.SubtreeKey(parent)
		if needsClaims && !slices.ContainsFunc(s.claims, func(held claim) bool { return held.key == key }) {
			if errno := s.addClaims(claim{key: key, isShared: true}); errno != 0 {
				return errno
			}
		}
	}
	return 0
}

func getStepOrigin(step *metapb.EntryStep) metapb.EntryOrigin {
	if step.ReplacesAnyLocalFile {
		return metapb.EntryOrigin_ENTRY_ORIGIN_REPLACE
	}
	return metapb.EntryOrigin_ENTRY_ORIGIN_EXCLUSIVE
}

// flush writes the changes.
func (s *stage) flush() {
	for _, claim := range s.claims {
		// Nothing can refer to an inode that is created in one entry.
		if s.isResolving || s.created == nil || claim.key.Inode != s.created.id() {
			s.announceChanges(claim)
		}
	}
	for position, step := range s.steps {
		if s.entries[position] != nil && !posix.IsCheckOnly(step) {
			s.saveEntry(volume.InodeID(step.Directory), string(step.Name), volume.InodeID(step.Inode), step.Type, getStepOrigin(s.transaction.Entries[position]))
		}
	}
	s.recordCommit()
	for _, directory := range slices.Compact(s.directories) {
		s.saveInode(directory)
	}
	for _, record := range s.linked {
		if record == s.created {
			s.createInode(record)
			s.Observer.AfterCreate(record.Attributes)
			continue
		}
		s.saveInode(record)
		if record.Attributes.LinkCount == 0 {
			s.enqueue(&metapb.QueueItem{Queue: metapb.Queue_QUEUE_ORPHANS, Inode: uint64(record.id())})
			s.recordOrphan(record)
		}
	}
}
