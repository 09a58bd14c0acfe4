package watchfeed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// ErrInvalidCursor is returned for a text that no feed has produced.
var ErrInvalidCursor = errors.New("the cursor is incomplete or damaged")

// encodeCursor returns cursor with its checksum, in base64. A cursor that has lost a shard would otherwise hide that shard's changes.
func encodeCursor(cursor *metapb.WatchCursor) string {
	encoded, _ := cursor.MarshalVT() // The message has no field that can be invalid.
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

func decodeCursor(text string) (*metapb.WatchCursor, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	size := len(encoded) - crc32.Size
	if err != nil || size < 0 || binary.BigEndian.Uint32(encoded[size:]) != crc32.ChecksumIEEE(encoded[:size]) {
		return nil, ErrInvalidCursor
	}
	cursor := &metapb.WatchCursor{}
	if cursor.UnmarshalVT(encoded[:size]) != nil || len(cursor.Shards) != len(cursor.Positions) || len(cursor.Shards) > volume.MaxShardCount ||
		!slices.Contains(cursor.Shards, uint32(volume.InodeID(cursor.Directory).Shard())) {
		return nil, ErrInvalidCursor
	}
	return cursor, nil
}
