//go:build race

package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

func TestModifiedSharedMessageIsDetected(t *testing.T) {
	cache, key, message := NewCache(NewMemory(), 1<<20), []byte("key"), &metapb.Timestamp{Seconds: 7}
	Put(cache, key, message)
	message.Seconds++
	require.Panics(t, func() { Load[metapb.Timestamp](cache, key) })
	require.Panics(t, func() { cache.StartFlush() })
}
