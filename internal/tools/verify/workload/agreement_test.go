package workload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigestOfASparseFileCoversItsDataAndSkipsItsHoles(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(maxSparseSize))
	writeAndHash := func(content string, offset int64) uint64 {
		_, err := file.WriteAt([]byte(content), offset)
		require.NoError(t, err)
		digest, _, err := computeDigest(file.Name(), 0)
		require.NoError(t, err)
		return digest
	}
	digest := writeAndHash("data", maxSparseSize/2)
	require.Equal(t, digest, writeAndHash("\x00", maxSparseSize/4))
	require.NotEqual(t, digest, writeAndHash("x", maxSparseSize-1))
}
