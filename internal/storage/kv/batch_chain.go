package kv

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// ErrBatchesMissing means that a database has lost batches from the middle of its history.
var ErrBatchesMissing = errors.New("the database has lost batches that precede its last ones")

// BatchChain detects that loss. Pebble takes a damaged last record of its manifest for a torn
// write, drops the table that it names, and still replays the newer write-ahead log.
//
// Each batch adds a key with its number and deletes that of its predecessor. The first also adds
// number 0, which stays. So a gap either leaves a key undeleted, or takes number 0 with it.
type BatchChain struct {
	tag        byte
	lastNumber uint64
}

// LoadBatchChain verifies the chain in the keys that start with tag. A database without one starts a new chain.
func LoadBatchChain(database *pebble.DB, tag byte) (*BatchChain, error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{tag}, UpperBound: []byte{tag + 1}})
	if err != nil {
		return nil, err
	}
	chain := &BatchChain{tag: tag}
	var numbers []uint64
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		number := binary.BigEndian.Uint64(iterator.Key()[1:])
		numbers, chain.lastNumber = append(numbers, number), number
	}
	if err := iterator.Close(); err != nil {
		return nil, err
	}
	if len(numbers) > 2 || len(numbers) > 0 && numbers[0] != 0 {
		return nil, fmt.Errorf("%w: it has the batch numbers %v", ErrBatchesMissing, numbers)
	}
	return chain, nil
}

// Append makes batch the next of the chain. Batches must commit in the order of the calls.
func (chain *BatchChain) Append(batch *pebble.Batch) error {
	getKey := func(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte{chain.tag}, number) }
	chain.lastNumber++
	if chain.lastNumber == 1 {
		return errors.Join(batch.Set(getKey(0), nil, nil), batch.Set(getKey(1), nil, nil))
	}
	return errors.Join(batch.Delete(getKey(chain.lastNumber-1), nil), batch.Set(getKey(chain.lastNumber), nil, nil))
}
