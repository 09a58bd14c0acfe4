package fusedev

import (
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestKernelWithoutRequiredFeatureIsRefused(t *testing.T) {
	assert.NoError(t, CheckFeatures(^uint64(fuse.CAP_DIRECT_IO_ALLOW_MMAP)))
	assert.ErrorContains(t, CheckFeatures(^uint64(fuse.CAP_HANDLE_KILLPRIV_V2)), "lacks FUSE_HANDLE_KILLPRIV_V2;")
	path := t.TempDir() + "/limit"
	assert.NoError(t, CheckPageLimit(path))
	require.NoError(t, os.WriteFile(path, []byte("8\n"), 0o644))
	assert.ErrorContains(t, CheckPageLimit(path), "is 8, expected at least")
}
