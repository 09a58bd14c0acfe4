package ownership

import (
	"encoding/binary"
	"iter"
	"maps"
	"sync"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// DefaultInode is the key of the record that governs inodes with no record above them in their shard.
const DefaultInode volume.InodeID = 0

// Records is the replicated set of a shard's ownership records. The records are immutable.
type Records struct {
	// mu is held by changes and by View. The goroutine that makes the changes reads without it.
	mu sync.Mutex
	// byInode always contains DefaultInode.
	byInode map[volume.InodeID]*metapb.OwnershipRecord
}

// LoadRecords reads all records from store.
func LoadRecords(store kv.Reader) *Records {
	records := &Records{byInode: map[volume.InodeID]*metapb.OwnershipRecord{DefaultInode: {Epoch: 1}}}
	store.Scan([]byte{recordPrefix}, []byte{recordPrefix + 1}, func(key, value []byte) bool {
		record := &metapb.OwnershipRecord{}
		kv.Decode(key, value, record)
		records.byInode[volume.InodeID(binary.BigEndian.Uint64(key[1:]))] = record
		return true
	})
	return records
}

// View lets read use the records on any goroutine. Changes wait for it.
func (records *Records) View(read func()) {
	records.mu.Lock()
	defer records.mu.Unlock()
	read()
}

// Get returns the record on inode itself, or nil.
func (records *Records) Get(inode volume.InodeID) *metapb.OwnershipRecord {
	return records.byInode[inode]
}

// Find returns the first record on chain, which lists an inode and then its
// ancestors in the shard, or else the default record.
func (records *Records) Find(chain []volume.InodeID) (volume.InodeID, *metapb.OwnershipRecord) {
	for _, inode := range chain {
		if record := records.byInode[inode]; record != nil {
			return inode, record
		}
	}
	return DefaultInode, records.byInode[DefaultInode]
}

// Len returns the number of records, including the default one.
func (records *Records) Len() int { return len(records.byInode) }

// All iterates over the records in no particular order.
func (records *Records) All() iter.Seq2[volume.InodeID, *metapb.OwnershipRecord] {
	return maps.All(records.byInode)
}

// Set stores record on inode.
func (records *Records) Set(store kv.Writer, inode volume.InodeID, record *metapb.OwnershipRecord) {
	records.mu.Lock()
	defer records.mu.Unlock()
	records.byInode[inode] = record
	kv.SetMessage(store, encodeRecordKey(inode), record)
}

// Remove deletes the record on inode, if it has one. The default record stays.
func (records *Records) Remove(store kv.Writer, inode volume.InodeID) {
	if inode != DefaultInode && records.byInode[inode] != nil {
		records.mu.Lock()
		defer records.mu.Unlock()
		delete(records.byInode, inode)
		store.Delete(encodeRecordKey(inode))
	}
}

func encodeRecordKey(inode volume.InodeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{recordPrefix}, uint64(inode))
}
