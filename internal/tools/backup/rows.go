package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/backup/rowtree"
)

// A key is an inode number, a rowKind, and a suffix that depends on the kind.
type rowKind byte

const (
	// kindInode has no suffix.
	kindInode rowKind = iota
	// kindEntry is followed by the name.
	kindEntry
	// kindExtent is followed by the offset at which the piece ends, so that a scan from an offset finds the piece that covers it.
	kindExtent
	kindCount
)

const keyPrefixSize = 8 + 1

func makeKey(inode client.Inode, kind rowKind) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(inode)), byte(kind))
}

func makeEntryKey(directory client.Inode, name string) []byte {
	return append(makeKey(directory, kindEntry), name...)
}

func makeExtentKey(file client.Inode, end uint64) []byte {
	return binary.BigEndian.AppendUint64(makeKey(file, kindExtent), end)
}

func getKeyInode(key []byte) client.Inode { return client.Inode(binary.BigEndian.Uint64(key)) }

func getPieceEnd(piece *backuppb.Piece) uint64 { return piece.Offset + uint64(piece.Length) }

// keyedRecord is a decoded row.
type keyedRecord struct {
	key []byte
	*backuppb.Record
}

func (record keyedRecord) getName() string { return string(record.key[keyPrefixSize:]) }

func decodeRow(row *backuppb.Row) (keyedRecord, error) {
	record := keyedRecord{row.Key, &backuppb.Record{}}
	if len(row.Key) < keyPrefixSize || record.UnmarshalVT(row.Value) != nil {
		return keyedRecord{}, fmt.Errorf("%w: the row with key %x is malformed", repository.ErrDamaged, row.Key)
	}
	return record, nil
}

// tree reads the records of one root.
type tree struct {
	rows *rowtree.Reader
	root *backuppb.BlobReference
}

// getRecord returns nil for an absent key.
func (t tree) getRecord(ctx context.Context, key []byte) (*backuppb.Record, error) {
	row, err := t.rows.Get(ctx, t.root, key)
	if row == nil {
		return nil, err
	}
	record, err := decodeRow(row)
	return record.Record, err
}

// scanRecords is [rowtree.Reader.Scan] with decoded rows.
func (t tree) scanRecords(ctx context.Context, start, end []byte) iter.Seq2[keyedRecord, error] {
	return func(yield func(keyedRecord, error) bool) {
		for row, err := range t.rows.Scan(ctx, t.root, start, end) {
			var record keyedRecord
			if err == nil {
				record, err = decodeRow(row)
			}
			if !yield(record, err) {
				return
			}
		}
	}
}

func (t tree) scanKind(ctx context.Context, inode client.Inode, kind rowKind) iter.Seq2[keyedRecord, error] {
	return t.scanRecords(ctx, makeKey(inode, kind), makeKey(inode, kind+1))
}

func encodeAttributes(inode *client.SnapshotInode) *backuppb.Attributes {
	attributes := &backuppb.Attributes{
		Mode: inode.Mode, Uid: inode.UID, Gid: inode.GID, LinkCount: inode.LinkCount, Size: inode.Size, Device: inode.Device,
		AccessSeconds: inode.AccessTime.Unix(), AccessNanoseconds: uint32(inode.AccessTime.Nanosecond()),
		ModifySeconds: inode.ModifyTime.Unix(), ModifyNanoseconds: uint32(inode.ModifyTime.Nanosecond()),
		SymlinkTarget: []byte(inode.SymlinkTarget), HasLostWrites: inode.HasLostWrites,
	}
	for _, name := range slices.Sorted(maps.Keys(inode.Xattrs)) {
		attributes.Xattrs = append(attributes.Xattrs, &backuppb.Row{Key: []byte(name), Value: inode.Xattrs[name]})
	}
	return attributes
}

func decodeAttributes(inode client.Inode, attributes *backuppb.Attributes) *client.SnapshotInode {
	decoded := &client.SnapshotInode{SymlinkTarget: string(attributes.SymlinkTarget)}
	decoded.HasLostWrites = attributes.HasLostWrites
	decoded.Attributes = client.Attributes{
		Inode: inode, Mode: attributes.Mode, UID: attributes.Uid, GID: attributes.Gid, LinkCount: attributes.LinkCount,
		Size: attributes.Size, Device: attributes.Device,
		AccessTime: time.Unix(attributes.AccessSeconds, int64(attributes.AccessNanoseconds)),
		ModifyTime: time.Unix(attributes.ModifySeconds, int64(attributes.ModifyNanoseconds)),
	}
	for _, xattr := range attributes.Xattrs {
		if decoded.Xattrs == nil {
			decoded.Xattrs = map[string][]byte{}
		}
		decoded.Xattrs[string(xattr.Key)] = xattr.Value
	}
	return decoded
}

func newEmptyRecord(key []byte) keyedRecord { return keyedRecord{key, &backuppb.Record{}} }

func newInodeRecord(key []byte, inode *client.SnapshotInode) keyedRecord {
	return keyedRecord{key, &backuppb.Record{Attributes: encodeAttributes(inode)}}
}
