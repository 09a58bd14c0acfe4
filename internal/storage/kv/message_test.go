package kv

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

func TestSharedMessagesAgreeWithEncodedOnes(t *testing.T) {
	for seed := range uint64(40) {
		random, base, model := rand.New(rand.NewPCG(seed, 0)), NewMemory(), NewMemory()
		cache := NewCache(base, random.IntN(20*decodedOverhead))
		flush, flushedModel := cache.StartFlush(), model.Clone()
		for range 1000 {
			// A message with 0 seconds has an empty encoding, which differs from an absent key.
			key, message := newRandomKey(random), &metapb.Timestamp{Seconds: random.Int64N(3)}
			switch random.IntN(16) {
			case 0:
				flush.WriteTo(base)
				require.Equal(t, collectPairs(flushedModel.Scan, nil, nil, 100), collectPairs(base.Scan, nil, nil, 100))
				flush, flushedModel = cache.StartFlush(), model.Clone()
			case 1:
				cache.ReleaseUnusedRanges()
				cache.Retain([]byte{byte(random.IntN(2))})
			case 2:
				requireSameReads(t, random, model, cache)
			case 3, 4:
				Delete(cache, key)
				Delete(model, key)
			case 5, 6:
				SetMessage(cache, key, message)
				SetMessage(model, key, message)
			case 7, 8, 9, 10:
				Put(cache, key, message)
				Put(model, key, message)
			default:
				expected, actual := Load[metapb.Timestamp](model, key), Load[metapb.Timestamp](cache, key)
				require.Equal(t, expected == nil, actual == nil)
				require.Equal(t, expected.GetSeconds(), actual.GetSeconds())
			}
		}
	}
}

func TestCacheSharesAMessageUntilItIsFlushed(t *testing.T) {
	base, key, message := NewMemory(), []byte("key"), &metapb.Timestamp{Seconds: 7}
	cache := NewCache(base, 1<<20)
	Put(cache, key, message)
	flush := cache.StartFlush()
	require.Same(t, message, Load[metapb.Timestamp](cache, key))
	flush.WriteTo(base)
	cache.FinishFlush()
	decoded := Load[metapb.Timestamp](cache, key)
	require.NotSame(t, message, decoded)
	require.EqualValues(t, 7, decoded.Seconds)
	require.Same(t, decoded, Load[metapb.Timestamp](cache, key))
}

func TestReadsKeepABoundedNumberOfMessages(t *testing.T) {
	base := NewMemory()
	cache := NewCache(base, 1<<30)
	for number := range uint32(3 * maxDecodedCount) {
		key := binary.BigEndian.AppendUint32(nil, number)
		SetMessage(base, key, &metapb.Timestamp{Seconds: 1})
		require.NotNil(t, Load[metapb.Timestamp](cache, key))
	}
	decodedCount := 0
	for current := range cache.records[0].All() {
		if current.message != nil {
			decodedCount++
		}
	}
	require.Equal(t, maxDecodedCount, decodedCount)
}
