package kv

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func newRandomKey(random *rand.Rand) []byte {
	key := make([]byte, random.IntN(4))
	for index := range key {
		key[index] = []byte{0, 1, 0xff}[random.IntN(3)]
	}
	return key
}

func collectPairs(scan func(start, end []byte, visit func(key, value []byte) bool), start, end []byte, limit int) (pairs [][2]string) {
	scan(start, end, func(key, value []byte) bool {
		pairs = append(pairs, [2]string{string(key), string(value)})
		return len(pairs) < limit
	})
	return pairs
}

func requireSameReads(t *testing.T, random *rand.Rand, expected, actual Reader) {
	for range 20 {
		start, end, limit := newRandomKey(random), newRandomKey(random), 1+random.IntN(20)
		if random.IntN(4) == 0 {
			end = nil
		}
		require.Equal(t, collectPairs(expected.Scan, start, end, limit), collectPairs(actual.Scan, start, end, limit))
		expectedValue, isExpected := expected.Get(start)
		actualValue, isFound := actual.Get(start)
		require.Equal(t, isExpected, isFound)
		require.Equal(t, expectedValue, actualValue)
	}
}

func TestPebbleAgreesWithMemory(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	for _, neighbor := range [][]byte{{6, 0xff}, {8}} {
		require.NoError(t, database.Set(neighbor, []byte("other keyspace"), nil))
	}
	keyspace, memory, random := Keyspace{Prefix: []byte{7}}, NewMemory(), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		before, view, batch := memory.Clone(), keyspace.NewView(database), database.NewIndexedBatch()
		writer := keyspace.NewWriter(batch)
		for range 10 {
			key, value := newRandomKey(random), newRandomKey(random)
			if random.IntN(3) == 0 {
				memory.Delete(key)
				writer.Delete(key)
			} else {
				memory.Set(key, value)
				writer.Set(key, value)
			}
		}
		requireSameReads(t, random, memory, writer)
		requireSameReads(t, random, before, keyspace.NewReader(database))
		require.NoError(t, errors.Join(batch.Commit(nil), batch.Close()))
		requireSameReads(t, random, memory, keyspace.NewReader(database))
		requireSameReads(t, random, before, view)
		view.Close()
	}
}

func TestStorageErrorIsReportedAndThenPanics(t *testing.T) {
	var reported error
	defer func() {
		require.ErrorIs(t, reported, ErrStorage)
		require.ErrorIs(t, reported, io.ErrUnexpectedEOF)
		require.Equal(t, reported, recover())
	}()
	Keyspace{OnFailure: func(err error) { reported = err }}.Check(io.ErrUnexpectedEOF)
}
