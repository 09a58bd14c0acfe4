package threadinfo

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestListWorkingDirectories(t *testing.T) {
	directory := t.TempDir()
	var status unix.Stat_t
	require.NoError(t, unix.Stat(directory, &status))
	isListed := func(deviceNumber uint64) bool {
		inodes, err := ListWorkingDirectories(deviceNumber)
		require.NoError(t, err)
		return slices.Contains(inodes, status.Ino)
	}
	assert.False(t, isListed(status.Dev))
	t.Chdir(directory)
	assert.True(t, isListed(status.Dev))
	assert.False(t, isListed(^status.Dev))
}

func BenchmarkListWorkingDirectories(b *testing.B) {
	for b.Loop() {
		_, err := ListWorkingDirectories(0)
		require.NoError(b, err)
	}
}
