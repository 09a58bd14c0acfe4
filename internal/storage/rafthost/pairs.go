package rafthost

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// appendPair encodes a pair of the state for snapshots and checksums.
func appendPair(encoded, key, value []byte) []byte {
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(len(key))), uint64(len(value)))
	return append(append(encoded, key...), value...)
}

// visitPairs calls visit for each pair of encoded until it returns an error.
func visitPairs(encoded []byte, visit func(key, value []byte) error) error {
	for len(encoded) > 0 {
		keySize, keyPrefixSize := binary.Uvarint(encoded)
		valueSize, valuePrefixSize := binary.Uvarint(encoded[max(keyPrefixSize, 0):])
		if keyPrefixSize <= 0 || valuePrefixSize <= 0 {
			return fmt.Errorf("the sizes of a pair are malformed, %d bytes before the end", len(encoded))
		}
		encoded = encoded[keyPrefixSize+valuePrefixSize:]
		if remainingSize := uint64(len(encoded)); keySize > remainingSize || valueSize > remainingSize-keySize {
			return fmt.Errorf("a pair has %d and %d bytes, but only %d remain", keySize, valueSize, remainingSize)
		}
		if err := visit(encoded[:keySize], encoded[keySize:keySize+valueSize]); err != nil {
			return err
		}
		encoded = encoded[keySize+valueSize:]
	}
	return nil
}

// scanInParts passes the encoded pairs of view to emit, about partSize bytes at a
// time, until it returns an error. It returns the checksum of all of them.
func (view *stateView) scanInParts(partSize int, emit func(pairs []byte) error) (sum uint64, err error) {
	var hasher xxh3.Hasher
	var pairs []byte
	emitPart := func() {
		_, _ = hasher.Write(pairs) // A hash never fails.
		err, pairs = emit(pairs), pairs[:0]
	}
	view.Scan(nil, nil, func(key, value []byte) bool {
		if pairs = appendPair(pairs, key, value); len(pairs) >= partSize {
			emitPart()
		}
		return err == nil
	})
	if err == nil && len(pairs) > 0 {
		emitPart()
	}
	return hasher.Sum64(), err
}
