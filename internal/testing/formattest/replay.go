package formattest

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/kivane/kivo/internal/storage/kv"
)

// Step is one log entry, with what the build that recorded it computed.
type Step struct {
	Entry []byte
	// Outcome is the text of everything that apply returned.
	Outcome string
	// StateDigest is DigestStore.Digest after the entry.
	StateDigest uint64
}

// DigestStore is a store in memory whose Digest depends on its pairs, and not on the writes that produced them.
type DigestStore struct {
	*kv.Memory
	Digest uint64
}

// NewDigestStore returns an empty store.
func NewDigestStore() *DigestStore { return &DigestStore{Memory: kv.NewMemory()} }

// Set implements kv.Writer.
func (store *DigestStore) Set(key, value []byte) {
	store.Delete(key)
	store.Memory.Set(key, value)
	store.Digest ^= xxh3.HashSeed(value, xxh3.Hash(key))
}

// Delete implements kv.Writer.
func (store *DigestStore) Delete(key []byte) {
	if value, isFound := store.Get(key); isFound {
		store.Memory.Delete(key)
		store.Digest ^= xxh3.HashSeed(value, xxh3.Hash(key))
	}
}

// WriteLogs stores independent logs in a new file. It refuses to replace one.
func WriteLogs(t *testing.T, path string, logs [][]Step) {
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	compressor := gzip.NewWriter(output)
	require.NoError(t, errors.Join(json.NewEncoder(compressor).Encode(logs), compressor.Close(), output.Close()))
}

// ReadLogs returns what WriteLogs stored.
func ReadLogs(t *testing.T, path string) (logs [][]Step) {
	input, err := os.Open(path)
	require.NoError(t, err)
	defer input.Close()
	decompressor, err := gzip.NewReader(input)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(decompressor).Decode(&logs))
	require.NotEmpty(t, logs)
	return logs
}

// RequireSame fails the test unless this build computed the recorded step. entry describes it.
func (step Step) RequireSame(t *testing.T, actual Step, entry any) {
	t.Helper()
	const advice = "replicas would diverge, so gate the change on a new cluster version"
	require.Equal(t, step.Outcome, actual.Outcome, "the outcome of {%v} has changed: %s", entry, advice)
	require.Equal(t, step.StateDigest, actual.StateDigest, "the state after {%v} has changed: %s", entry, advice)
}
