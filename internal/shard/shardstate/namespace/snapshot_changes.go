package namespace

import (
	"bytes"

	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// ListChangedInodes returns up to limit inodes that may differ between two kept snapshots, from cursor on. A nil cursor starts
// at the first, and nextCursor is nil after the last. Every inode of the older snapshot whose attributes, content or entries
// differ in the newer one is listed at least once. The cost depends only on the number of inodes that changed between the two.
func ListChangedInodes(store kv.Reader, older, newer uint64, cursor []byte, limit int) (inodes []volume.InodeID, nextCursor []byte) {
	// Each prefix is followed by the number of an inode. They are in ascending order.
	prefixes := [][]byte{append(makeKey(tablePatches, older), tableInodes), append(makeKey(tablePatches, newer), tableInodes)}
	store.Scan(makeKey(tableRetainedSizes, older+1), makeKey(tableRetainedSizes, newer+1), func(key, _ []byte) bool {
		prefixes = append(prefixes, makeRetainedKey(getKeyNumber(key, 0), makeKey(tableInodes)))
		return true
	})
	for _, prefix := range prefixes {
		start, end := prefix, kv.GetPrefixEnd(prefix)
		if bytes.Compare(cursor, start) > 0 {
			start = cursor
		}
		if bytes.Compare(start, end) >= 0 {
			continue
		}
		store.Scan(start, end, func(key, _ []byte) bool {
			if len(inodes) == limit {
				nextCursor = bytes.Clone(key)
				return false
			}
			inodes = append(inodes, volume.InodeID(getKeyNumber(key[numberedPrefixSize:], 0)))
			return true
		})
		if nextCursor != nil {
			break
		}
	}
	return inodes, nextCursor
}
