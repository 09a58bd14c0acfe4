package namespacetest

import (
	"fmt"
	"hash/crc32"
	"math"
	"syscall"
	"testing"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// observer checks the contract that leases rest on: whatever a read can see of
// a key changes only after BeforeChange of that key.
type observer struct {
	t     testing.TB
	shard *shard
	// before is the state that preceded the entry, or nil if nothing is checked.
	before                 kv.Reader
	isAnnounced, isCreated map[volume.Key]bool
	removed                []volume.InodeID
}

func newObserver(t testing.TB, shard *shard, isChecking bool) *observer {
	o := &observer{t: t, shard: shard, isAnnounced: map[volume.Key]bool{}, isCreated: map[volume.Key]bool{}}
	if isChecking {
		o.before = shard.store.Clone()
	}
	return o
}

func (o *observer) BeforeChange(key volume.Key) {
	if o.before != nil && !o.isAnnounced[key] && !o.isCreated[volume.InodeKey(key.Inode)] && describeKey(o.before, key) != describeKey(o.shard.store, key) {
		o.t.Errorf("the %v changed before BeforeChange", key)
	}
	o.isAnnounced[key] = true
}

func (o *observer) AfterCreate(attributes *metapb.Attributes) {
	o.shard.inodes[volume.InodeID(attributes.Inode)] = true
	o.isCreated[volume.InodeKey(volume.InodeID(attributes.Inode))] = true
}

func (o *observer) AfterRemove(inode volume.InodeID) {
	delete(o.shard.inodes, inode)
	o.removed = append(o.removed, inode)
}

func (o *observer) checkChanges() {
	if o.before == nil {
		return
	}
	if count := namespace.GetUsage(o.shard.store).InodeCount; int(count) != len(o.shard.inodes) {
		o.t.Errorf("the shard has %d inodes, but its observer knows of %d", count, len(o.shard.inodes))
	}
	for _, inode := range o.removed {
		o.checkKey(volume.InodeKey(inode))
	}
	for inode := range o.shard.inodes {
		if o.isCreated[volume.InodeKey(inode)] {
			continue
		}
		o.checkKey(volume.InodeKey(inode))
		o.checkKey(volume.ListingKey(inode))
		// A removed directory has no descendants, so only a move changes a subtree.
		if parent, _ := namespace.GetParent(o.shard.store, inode); parent != 0 {
			o.checkKey(volume.SubtreeKey(inode))
		}
		for _, store := range []kv.Reader{o.before, o.shard.store} {
			entries, _, _ := namespace.ReadDirectory(store, inode, "", math.MaxInt)
			for _, entry := range entries {
				o.checkKey(volume.NameKey(inode, string(entry.Name)))
			}
		}
	}
}

func (o *observer) checkKey(key volume.Key) {
	if o.isAnnounced[key] {
		return
	}
	if before, after := describeKey(o.before, key), describeKey(o.shard.store, key); before != after {
		o.t.Errorf("the %v changed without BeforeChange, from %q to %q", key, before, after)
	}
}

// describeKey encodes what a lease on key lets a client cache.
func describeKey(store kv.Reader, key volume.Key) string {
	attributes, isFound := namespace.GetAttributes(store, key.Inode)
	isDirectory := attributes.GetMode()&syscall.S_IFMT == syscall.S_IFDIR
	digest := crc32.NewIEEE()
	add := func(message kv.Message) {
		encoded, _ := message.MarshalVT()
		digest.Write(encoded)
	}
	switch {
	case key.Kind == volume.KindName:
		entry, _ := namespace.Lookup(store, key.Inode, key.Name)
		return fmt.Sprint(entry.GetInode())
	case !isFound, !isDirectory && key.Kind != volume.KindInode:
		return ""
	case key.Kind == volume.KindSubtree:
		return fmt.Sprint(attributes.Parent)
	case key.Kind == volume.KindListing:
		add(&metapb.Attributes{
			ModifyTime: attributes.ModifyTime, LinkCount: attributes.LinkCount, ContentVersion: attributes.ContentVersion, SpreadLevelCount: attributes.SpreadLevelCount,
		})
		entries, _, _ := namespace.ReadDirectory(store, key.Inode, "", math.MaxInt)
		for _, entry := range entries {
			add(entry)
		}
	default:
		if attributes.AllocatedSize = 0; isDirectory {
			attributes.ModifyTime, attributes.ChangeTime, attributes.LinkCount, attributes.ContentVersion = nil, nil, 0, 0
			attributes.SpreadLevelCount = 0
		}
		add(attributes)
		xattrs, _ := namespace.GetXattrs(store, key.Inode)
		for _, xattr := range xattrs {
			add(xattr)
		}
		extents, _, _ := namespace.GetExtents(store, key.Inode, 0, math.MaxInt, math.MaxInt)
		for _, extent := range extents {
			add(extent)
		}
	}
	return fmt.Sprintf("%08x", digest.Sum32())
}
