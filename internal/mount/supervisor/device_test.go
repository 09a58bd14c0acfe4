package supervisor

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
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

func TestMountWithHelper(t *testing.T) {
	if _, err := exec.LookPath(helperProgram); errors.Join(err, CheckDevice()) != nil && os.Getenv("KIVO_REQUIRE_FUSE") == "" {
		t.Skip("FUSE or " + helperProgram + " is unavailable")
	}
	path := t.TempDir()
	device, err := mountWithHelper(Options{MountPoint: path, Source: "a,b", IsReadOnly: true, Logger: slog.Default()})
	require.NoError(t, err)
	assert.True(t, IsMountPoint(path))
	clone, err := cloneDevice(device)
	if assert.NoError(t, err) {
		assert.NoError(t, clone.Close())
	}
	assert.NoError(t, device.Close())
	assert.True(t, IsDeadMount(path))
	require.NoError(t, unmountWithHelper(path))
	assert.False(t, IsMountPoint(path))
}

func TestUnknownTableVersionIsRefused(t *testing.T) {
	table, err := NewHandleTable()
	require.NoError(t, err)
	table.layout.version++
	_, err = mapHandleTable(table.file, table.Locks)
	assert.ErrorContains(t, err, fmt.Sprintf("version %d, expected %d", tableVersion+1, tableVersion))
}
