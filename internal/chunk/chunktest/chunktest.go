// Package chunktest generates chunks and damages files for tests.
package chunktest

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/poll"
)

// GenerateData returns size incompressible bytes that depend only on seed.
func GenerateData(seed uint64, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}

// FlipBytes inverts every stride-th byte, from firstOffset on, of the files in
// directory whose names end in suffix. It fails the test if there is no such byte.
func FlipBytes(t testing.TB, fileSystem vfs.FS, directory, suffix string, firstOffset, stride int64) {
	t.Helper()
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	flipCount := 0
	for _, name := range names {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		value := make([]byte, 1)
		for offset := firstOffset; ; offset += stride {
			if readSize, _ := file.ReadAt(value, offset); readSize == 0 {
				break
			}
			_, err = file.WriteAt([]byte{^value[0]}, offset)
			require.NoError(t, err)
			flipCount++
		}
		require.NoError(t, file.Close())
	}
	require.Positive(t, flipCount, "no byte of %s/*%s was flipped", directory, suffix)
}

// CloneDisk returns disk as after a crash in which survivingPercent of the unsynced blocks survive.
func CloneDisk(disk *vfs.MemFS, survivingPercent int, seed uint64) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivingPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

// WaitUntil polls isMet, and fails the test if it is still false after timeout. It is meant for virtual time.
func WaitUntil(t testing.TB, timeout time.Duration, description string, isMet func() bool) {
	t.Helper()
	poll.Poller{Interval: 100 * time.Millisecond, Timeout: timeout}.WaitUntil(t, description, isMet)
}
