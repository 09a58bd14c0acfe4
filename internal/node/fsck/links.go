package fsck

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/volume"
)

// remoteLinks is what the shards say of one inode's links across shards.
type remoteLinks struct {
	// expected is nil if the inode's shard expects none.
	expected *fsckpb.RemotelyLinkedInode
	entries  []*fsckpb.RemoteEntry
}

// LinkDamage is an inode whose links across shards are wrong.
type LinkDamage struct {
	Inode volume.InodeID
	// Expected is nil if the inode is missing, or counts no link in another shard.
	Expected *fsckpb.RemotelyLinkedInode
	// Entries are those that other shards have for it.
	Entries       []*fsckpb.RemoteEntry
	IsOwnAncestor bool
}

func (c *check) addLinkDamage(damage LinkDamage, description string) {
	c.addProblem(damage.Inode, description)
	c.report.LinkDamages = append(c.report.LinkDamages, damage)
}

// describeMismatch returns "" if both sides agree.
func (links remoteLinks) describeMismatch() string {
	if count := links.expected.GetRemoteLinkCount(); int(count) != len(links.entries) {
		return fmt.Sprintf("other shards have %d entries for it, but its link count requires %d", len(links.entries), count)
	}
	hasParentEntry := links.expected.GetRemoteParent() == 0
	for _, remote := range links.entries {
		if remote.Entry.GetType() != links.expected.Type {
			return fmt.Sprintf("its type is %#o, but its entry in directory %d says %#o", links.expected.Type, remote.Directory, remote.Entry.GetType())
		}
		if remote.Tenant != 0 && remote.Tenant != links.expected.Tenant {
			return fmt.Sprintf("its tenant is %016x, but that of directory %d is %016x", links.expected.Tenant, remote.Directory, remote.Tenant)
		}
		hasParentEntry = hasParentEntry || remote.Directory == links.expected.RemoteParent
	}
	if !hasParentEntry {
		return fmt.Sprintf("its parent %d has no entry for it", links.expected.RemoteParent)
	}
	return ""
}

type linkTable struct {
	byInode map[volume.InodeID]remoteLinks
	// isUndecided marks the inodes that an intent concerned in some snapshot.
	isUndecided map[volume.InodeID]bool
}

func newLinkTable() linkTable {
	return linkTable{byInode: map[volume.InodeID]remoteLinks{}, isUndecided: map[volume.InodeID]bool{}}
}

func (table linkTable) add(findings *fsckpb.Findings) {
	for _, remote := range findings.RemoteEntries {
		links := table.byInode[volume.InodeID(remote.Entry.GetInode())]
		links.entries = append(links.entries, remote)
		table.byInode[volume.InodeID(remote.Entry.GetInode())] = links
	}
	for _, expected := range findings.RemotelyLinkedInodes {
		links := table.byInode[volume.InodeID(expected.Inode)]
		links.expected = expected
		table.byInode[volume.InodeID(expected.Inode)] = links
	}
	for _, inode := range findings.UndecidedInodes {
		table.isUndecided[volume.InodeID(inode)] = true
	}
}

// findCycles returns one directory of each cycle across shards. If all links
// match, only a cycle can keep a directory from being reached from the root.
func (table linkTable) findCycles() []volume.InodeID {
	var cycles []volume.InodeID
	walkOf := map[volume.InodeID]volume.InodeID{}
	for _, start := range slices.Sorted(maps.Keys(table.byInode)) {
		inode := start
		for walkOf[inode] == 0 {
			entries := table.byInode[inode].entries
			if len(entries) == 0 || entries[0].Entry.GetType() != syscall.S_IFDIR {
				break
			}
			walkOf[inode], inode = start, volume.InodeID(entries[0].Top)
		}
		if walkOf[inode] == start {
			cycles = append(cycles, inode)
		}
	}
	return cycles
}

func (c *check) checkLinks(ctx context.Context) error {
	suspects := map[volume.ShardID][]uint64{}
	for inode, links := range c.links.byInode {
		switch {
		case links.describeMismatch() == "":
		case int(inode.Shard()) >= c.options.ShardCount:
			c.addLinkDamage(LinkDamage{Inode: inode, Entries: links.entries},
				fmt.Sprintf("directory %d has an entry for it, but there is no shard %d", links.entries[0].Directory, inode.Shard()))
		default:
			suspects[inode.Shard()] = append(suspects[inode.Shard()], uint64(inode))
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(suspects)) {
		slices.Sort(suspects[shard])
		for inodes := range slices.Chunk(suspects[shard], MaxProbeItemCount) {
			if err := c.confirmMismatches(ctx, shard, inodes); err != nil {
				return err
			}
		}
	}
	for _, directory := range c.links.findCycles() {
		if err := c.confirmCycle(ctx, directory); err != nil {
			return err
		}
	}
	return nil
}

// isUnchanged reports whether an existing inode has had the same links throughout the check.
func (c *check) isUnchanged(inode volume.InodeID, state *fsckpb.InodeState) bool {
	return state.Attributes != nil && !state.IsUndecided && !c.links.isUndecided[inode] && state.Attributes.Version <= c.startIndexes[inode.Shard()]
}

func (c *check) confirmMismatches(ctx context.Context, shard volume.ShardID, inodes []uint64) error {
	response, err := c.probe(ctx, &fsckpb.ProbeRequest{Shard: uint32(shard), Inodes: inodes})
	if err != nil {
		return err
	}
	for position, state := range response.Inodes {
		inode := volume.InodeID(inodes[position])
		links := c.links.byInode[inode]
		switch {
		case c.isUnchanged(inode, state):
			c.addLinkDamage(LinkDamage{Inode: inode, Expected: links.expected, Entries: links.entries}, links.describeMismatch())
		case state.Attributes == nil && !state.IsUndecided:
			if err := c.confirmDangling(ctx, inode, links.entries); err != nil {
				return err
			}
		default:
			c.report.SkippedInodeCount++
		}
	}
	return nil
}

// confirmDangling reports the entries that still name inode after it was found missing.
func (c *check) confirmDangling(ctx context.Context, inode volume.InodeID, entries []*fsckpb.RemoteEntry) error {
	for _, remote := range entries {
		shard := volume.InodeID(remote.Directory).Shard()
		response, err := c.probe(ctx, &fsckpb.ProbeRequest{Shard: uint32(shard), Entries: []*fsckpb.RemoteEntry{remote}})
		if err != nil {
			return err
		}
		if response.EntryInodes[0] == uint64(inode) {
			c.addLinkDamage(LinkDamage{Inode: inode, Entries: []*fsckpb.RemoteEntry{remote}},
				fmt.Sprintf("the inode is missing, but directory %d has the entry %q for it", remote.Directory, remote.Entry.Name))
		}
	}
	return nil
}

// confirmCycle follows the parents of directory for as long as they are unchanged.
func (c *check) confirmCycle(ctx context.Context, directory volume.InodeID) error {
	isVisited := map[volume.InodeID]bool{}
	// remoteChild is the last directory whose parent is in another shard.
	remoteChild := directory
	for !isVisited[directory] {
		if directory == 0 || int(directory.Shard()) >= c.options.ShardCount {
			return nil
		}
		isVisited[directory] = true
		response, err := c.probe(ctx, &fsckpb.ProbeRequest{Shard: uint32(directory.Shard()), Inodes: []uint64{uint64(directory)}})
		if err != nil {
			return err
		}
		if !c.isUnchanged(directory, response.Inodes[0]) {
			c.report.SkippedInodeCount++
			return nil
		}
		parent := volume.InodeID(response.Inodes[0].Attributes.Parent)
		if parent.Shard() != directory.Shard() {
			remoteChild = directory
		}
		directory = parent
	}
	links := c.links.byInode[remoteChild]
	c.addLinkDamage(LinkDamage{Inode: remoteChild, Expected: links.expected, Entries: links.entries, IsOwnAncestor: true},
		"the directory is its own ancestor, so the root does not reach it")
	return nil
}
