package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMissingDeviceNamesTheCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fuse")
	_, err := openDevice(path)
	assert.ErrorContains(t, err, "FUSE is not available: open "+path+": no such file or directory")
}

func TestBadMountPointNamesTheCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mount")
	require.ErrorContains(t, prepareMountPoint(path), "no such file or directory")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.ErrorContains(t, prepareMountPoint(path), "is not a directory")
}

func TestUnknownTableVersionIsRefused(t *testing.T) {
	table, err := NewHandleTable()
	require.NoError(t, err)
	table.layout.version++
	_, err = mapHandleTable(table.file)
	assert.ErrorContains(t, err, "version 2, expected 1")
}
