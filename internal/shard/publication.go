package shard

// This file follows a deployment from its new name to the tree that it publishes, which tree_prefetch.go then leases.

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// observeNewTrees reports the new directories and the publications of entry to the policy.
func (replica *Replica) observeNewTrees(entry *appliedEntry) {
	isOwnEntry := volume.Region(entry.Region) == replica.Region
	for _, attributes := range entry.Created {
		if !isDirectory(attributes) {
			continue
		}
		// What a region builds for itself needs no lease there.
		inode := volume.InodeID(attributes.Inode)
		if chain, _ := replica.state.GetChain(replica.store, inode); !isOwnEntry || replica.state.GetOwner(chain) != replica.Region {
			replica.leasePolicy.RecordNewDirectory(inode, entry.now)
		}
	}
	transaction := entry.GetOperation().GetNamespace().GetTransaction()
	for _, step := range transaction.GetEntries() {
		isRenamedDirectory := step.Type == syscall.S_IFDIR && transaction.NewInode == nil
		if step.Inode != 0 && volume.InodeID(step.Directory).Shard() == replica.id && (isRenamedDirectory || step.Type == syscall.S_IFLNK) {
			replica.leasePolicy.RecordPublication(volume.InodeID(step.Inode))
		}
	}
	for _, loss := range entry.Losses {
		if loss.Key.Kind == volume.KindSubtree && loss.Regions.Has(replica.Region) {
			replica.observeTreeRecall(loss.Key.Inode, entry)
		}
	}
}

// observeTreeRecall reports the directories from root down to each write of entry, which has ended the lease of root.
// A change of a directory's own inode, such as the time of its rename, does not show that it is being written.
func (replica *Replica) observeTreeRecall(root volume.InodeID, entry *appliedEntry) {
	for _, change := range entry.Changes {
		chain := getDirectoryChain(change.Key, change.Chain)
		for _, directory := range chain[:slices.Index(chain, root)+1] {
			replica.leasePolicy.RecordTreeRecall(directory, entry.now)
		}
	}
}

// followPublication starts the prefetch of the tree that entry of directory publishes, at the region's first read of that name.
func (replica *Replica) followPublication(directory volume.InodeID, entry *metapb.DirectoryEntry, now time.Time) {
	isCandidate := entry.GetType() == syscall.S_IFDIR || entry.GetType() == syscall.S_IFLNK
	if isCandidate && replica.leasePolicy.TakePublication(volume.InodeID(entry.Inode)) {
		publication := &metapb.Publication{Inode: entry.Inode, LinkDirectory: uint64(directory)}
		replica.prefetchTree(&metapb.TreePrefetch{Publications: []*metapb.Publication{publication}}, now)
	}
}

// resolvePublication follows publication as far as this shard can, and leases the link and the names on the way.
// It returns the published directory if that is in this shard, and otherwise 0.
func (prefetch *treePrefetch) resolvePublication(publication *metapb.Publication) volume.InodeID {
	replica := prefetch.replica
	inode, linkDirectory, path := volume.InodeID(publication.Inode), publication.LinkDirectory, string(publication.Path)
	for inode != 0 && inode.Shard() == replica.id {
		attributes, isFound := namespace.GetAttributes(replica.store, inode)
		switch {
		case !isFound:
			return 0
		case attributes.Mode&syscall.S_IFMT == syscall.S_IFLNK && linkDirectory != 0:
			prefetch.addSingleKey(volume.InodeKey(inode))
			inode, linkDirectory, path = volume.InodeID(linkDirectory), 0, string(attributes.SymlinkTarget)
		case !isDirectory(attributes):
			return 0
		case path == "":
			return inode
		default:
			inode, path = prefetch.resolveComponent(attributes, path)
		}
	}
	if inode != 0 {
		request := prefetch.getRequest(inode)
		rest := &metapb.Publication{Inode: uint64(inode), LinkDirectory: linkDirectory, Path: []byte(path)}
		request.Publications = append(request.Publications, rest)
	}
	return 0
}

// resolveComponent takes one step of path from directory. It returns the inode 0 if path leads nowhere.
//
// A replica does not know where the volume is mounted. An absolute path therefore continues at its first component
// that is a subdirectory of the link's directory, or else of the nearest ancestor that has such a subdirectory.
func (prefetch *treePrefetch) resolveComponent(directory *metapb.Attributes, path string) (next volume.InodeID, rest string) {
	inode, parent := volume.InodeID(directory.Inode), volume.InodeID(directory.Parent)
	if inode == volume.RootInode {
		parent = 0
	}
	isAbsolute := strings.HasPrefix(path, "/")
	for rest = strings.TrimLeft(path, "/"); rest != ""; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		rest = strings.TrimLeft(rest, "/")
		switch entry, _ := namespace.Lookup(prefetch.replica.store, inode, name); {
		case !isAbsolute && name == ".":
			return inode, rest
		case !isAbsolute && name == "..":
			return parent, rest
		case entry.GetType() == syscall.S_IFDIR:
			prefetch.addSingleKey(volume.NameKey(inode, name))
			return volume.InodeID(entry.Inode), rest
		case !isAbsolute:
			return 0, ""
		}
	}
	return parent, path
}
