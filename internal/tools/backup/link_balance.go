package backup

import (
	"encoding/binary"
	"sync/atomic"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/kivane/kivo/client"
)

// linkBalance checks in constant memory that each inode row of a tree has as many entries as its link count says.
//
// An incremental run reads only changed directories, so it cannot see an unchanged entry whose inode has been deleted.
// But that entry unbalances a balanced tree. So a run is incremental only if its base is balanced and its changes are too.
// It is safe for concurrent use.
type linkBalance struct {
	// sum has the hash of an inode's number once for each entry, minus once for each link.
	sum atomic.Uint64
	// hasRepeatedRow is set if an inode row was added twice, which could cancel an excess entry.
	hasRepeatedRow atomic.Bool
}

func (balance *linkBalance) isBalanced() bool {
	return balance.sum.Load() == 0 && !balance.hasRepeatedRow.Load()
}

func (balance *linkBalance) addRow(record keyedRecord) { balance.sum.Add(computeLinkWeight(record)) }
func (balance *linkBalance) removeRow(record keyedRecord) {
	balance.sum.Add(-computeLinkWeight(record))
}

// computeLinkWeight returns the term of record in linkBalance.sum. An entry with damage or an embedded inode needs no inode row.
func computeLinkWeight(record keyedRecord) uint64 {
	switch kind, inode := rowKind(record.key[keyPrefixSize-1]), getKeyInode(record.key); {
	case kind == kindEntry && record.Attributes == nil && record.Damage == "":
		return hashInode(client.Inode(record.Inode))
	case kind != kindInode || inode == client.RootInode:
		return 0
	case record.Attributes.GetMode()&syscall.S_IFMT == syscall.S_IFDIR:
		return -hashInode(inode)
	default:
		return -hashInode(inode) * uint64(record.Attributes.GetLinkCount())
	}
}

func hashInode(inode client.Inode) uint64 {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(inode))
	return xxh3.Hash(encoded[:])
}
