package workload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

func TestInspectContentDetectsDamage(t *testing.T) {
	content, other := generateContent(7, 4*blockSize), generateContent(8, 4*blockSize)
	require.Equal(t, history.Result{Values: []history.Value{7}, Size: 4 * blockSize}, inspectContent(content))
	for name, data := range map[string][]byte{
		"empty":     nil,
		"truncated": content[:3*blockSize],
		"zeros":     slices.Concat(content[:3*blockSize], make([]byte, blockSize)),
		"mixed":     slices.Concat(content[:blockSize], other[blockSize:]),
		"rotated":   slices.Concat(content[blockSize:], content[:blockSize]),
	} {
		require.NotEmpty(t, inspectContent(data).Damage, name)
	}
	for index := range content {
		flipped := slices.Clone(content)
		flipped[index] ^= 1
		require.NotEmpty(t, inspectContent(flipped).Damage, "byte %d", index)
	}
}

func FuzzInspectRecords(f *testing.F) {
	records := slices.Concat(generateContent(7, 2*blockSize), generateContent(8, blockSize))
	f.Add(records)
	f.Add(records[:blockSize+1])
	f.Fuzz(func(t *testing.T, data []byte) {
		result := inspectRecords(data)
		require.Equal(t, result.Damage == "", result.Size == int64(len(data)))
		require.Empty(t, inspectRecords(data[:result.Size]).Damage)
	})
}
