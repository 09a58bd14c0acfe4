package txn

import (
	"context"
	"errors"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// fact is what an operation believes a name to hold.
type fact struct {
	name     Name
	inode    volume.InodeID
	fileType uint32
	// snapshot identifies the linearizable read, made during the operation, that
	// yielded the fact. It is 0 for a fact that may have been stale all along.
	snapshot int
}

func (f fact) isPresent() bool   { return f.inode != 0 }
func (f fact) isDirectory() bool { return f.fileType == syscall.S_IFDIR }

// replaceBy returns the step that gives the name the inode of other. The zero fact removes the name.
func (f fact) replaceBy(other fact) *metapb.EntryStep {
	return &metapb.EntryStep{
		Directory: uint64(f.name.Directory), Name: []byte(f.name.Name), ExpectedInode: uint64(f.inode),
		Inode: uint64(other.inode), Type: other.fileType,
	}
}

// isLocalFileOrAbsent reports whether a step on the name may set replaces_any_local_file.
func (f fact) isLocalFileOrAbsent() bool {
	return !f.isPresent() || (!f.isDirectory() && f.inode.Shard() == f.name.Directory.Shard())
}

// planResult returns the plan that changes nothing and yields errno, provided that facts hold.
func planResult(errno syscall.Errno, facts ...fact) plan {
	transaction := &metapb.Transaction{}
	for _, f := range facts {
		transaction.Entries = append(transaction.Entries, f.replaceBy(f))
	}
	return plan{transaction: transaction, errno: errno}
}

// view is one operation's knowledge of names.
type view struct {
	backend       Backend
	facts         map[Name]fact
	snapshotCount int
	// requiresOwnership has what failed attempts have observed of directories; see metapb.EntryStep.
	requiresOwnership map[volume.InodeID]bool
	// mayHoldLocks is Backend.MayHoldLocks at the start of the operation.
	mayHoldLocks bool
}

func newView(backend Backend) *view {
	return &view{backend: backend, facts: map[Name]fact{}, requiresOwnership: map[volume.InodeID]bool{}, mayHoldLocks: backend.MayHoldLocks()}
}

func (v *view) record(name Name, entry *metapb.DirectoryEntry, snapshot int) fact {
	v.facts[name] = fact{name: name, inode: volume.InodeID(entry.GetInode()), fileType: entry.GetType(), snapshot: snapshot}
	return v.facts[name]
}

// getCachedEntry returns the best knowledge that needs no I/O, which is "absent" if there is none.
func (v *view) getCachedEntry(name Name) fact {
	if known, isKnown := v.facts[name]; isKnown {
		return known
	}
	entry, _ := v.backend.PeekEntry(name)
	return v.record(name, entry, 0)
}

// find is getCachedEntry for a name that should exist: it does not take "absent" on trust.
func (v *view) find(ctx context.Context, name Name) (fact, error) {
	if known := v.getCachedEntry(name); known.isPresent() || known.snapshot != 0 {
		return known, nil
	}
	return v.readEntry(ctx, name)
}

// readEntry makes a linearizable read of name.
func (v *view) readEntry(ctx context.Context, name Name) (fact, error) {
	entry, err := v.backend.Lookup(ctx, name)
	if err != nil {
		return fact{}, convertStale(err)
	}
	v.snapshotCount++
	return v.record(name, entry, v.snapshotCount), nil
}

// addObservations records the names that a failed attempt observed.
func (v *view) addObservations(observed [][]*metapb.ObservedEntry) {
	for _, snapshot := range observed {
		v.snapshotCount++
		for _, seen := range snapshot {
			v.record(Name{volume.InodeID(seen.Directory), string(seen.Entry.GetName())}, seen.Entry, v.snapshotCount)
			v.requiresOwnership[volume.InodeID(seen.Directory)] = seen.RequiresOwnership
		}
	}
}

// hasVerified reports whether transaction only checks names that one
// linearizable read has yielded, so that it need not be sent.
func (v *view) hasVerified(transaction *metapb.Transaction) bool {
	snapshot := 0
	for _, step := range transaction.Entries {
		known := v.facts[Name{volume.InodeID(step.Directory), string(step.Name)}]
		if step.Inode != step.ExpectedInode || step.ReplacesAnyLocalFile || known.snapshot == 0 || (snapshot != 0 && known.snapshot != snapshot) {
			return false
		}
		snapshot = known.snapshot
	}
	return len(transaction.ParentChecks) == 0
}

// traceAncestors walks up from directory until it meets moved, the parent that
// moved is leaving, or the root. It returns the checks that confirm the walk.
func (v *view) traceAncestors(ctx context.Context, directory volume.InodeID, moved fact) (checks []*metapb.ParentCheck, isDescendant bool, err error) {
	visited := map[volume.InodeID]bool{}
	for directory != moved.inode && directory != moved.name.Directory && directory != v.backend.GetRoot() {
		if len(checks) == posix.MaxDirectoryDepth {
			return nil, false, syscall.ELOOP
		}
		attributes, err := v.backend.GetAttributes(ctx, directory)
		isRemoved := errors.Is(err, syscall.ESTALE) || (err == nil && attributes.LinkCount == 0)
		switch {
		case isRemoved && len(checks) == 0:
			return nil, false, syscall.ENOENT
		case isRemoved || visited[directory]:
			// The reads straddled other moves.
			return nil, false, errConflict
		case err != nil:
			return nil, false, err
		case attributes.Mode&syscall.S_IFMT != syscall.S_IFDIR:
			return nil, false, syscall.ENOTDIR
		}
		visited[directory] = true
		checks = append(checks, &metapb.ParentCheck{Directory: uint64(directory), Parent: attributes.Parent})
		directory = volume.InodeID(attributes.Parent)
	}
	return checks, directory == moved.inode, nil
}
