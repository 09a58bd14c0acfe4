package volume

import (
	"cmp"
	"fmt"
)

// KeyKind is the part of the namespace that a Key covers.
type KeyKind uint8

const (
	// KindInode covers an inode's attributes, extended attributes and content.
	// For a directory it excludes what KindListing covers.
	KindInode KeyKind = iota
	// KindName covers one name in a directory, present or absent.
	KindName
	// KindListing covers all names of a directory, and the times and link
	// count that change with them.
	KindListing
	// KindSubtree covers an inode and its descendants within one shard. Only
	// regions hold subtree leases. Inode 0 means the whole shard.
	KindSubtree
)

// Key is the unit of leasing, invalidation and conflict. It belongs to the shard of Inode.
type Key struct {
	Inode InodeID
	Kind  KeyKind
	Name  string // Empty unless Kind is KindName.
}

// CompareKeys orders keys by inode, kind and name.
func CompareKeys(left, right Key) int {
	return cmp.Or(cmp.Compare(left.Inode, right.Inode), cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.Name, right.Name))
}

// InodeKey returns the KindInode key of inode.
func InodeKey(inode InodeID) Key { return Key{Inode: inode, Kind: KindInode} }

// NameKey returns the KindName key of name in directory.
func NameKey(directory InodeID, name string) Key {
	return Key{Inode: directory, Kind: KindName, Name: name}
}

// ListingKey returns the KindListing key of directory.
func ListingKey(directory InodeID) Key { return Key{Inode: directory, Kind: KindListing} }

// SubtreeKey returns the KindSubtree key of root.
func SubtreeKey(root InodeID) Key { return Key{Inode: root, Kind: KindSubtree} }

func (key Key) String() string {
	switch key.Kind {
	case KindName:
		return fmt.Sprintf("name %q in directory %d", key.Name, key.Inode)
	case KindListing:
		return fmt.Sprintf("listing of directory %d", key.Inode)
	case KindSubtree:
		return fmt.Sprintf("subtree %d", key.Inode)
	default:
		return fmt.Sprintf("inode %d", key.Inode)
	}
}
