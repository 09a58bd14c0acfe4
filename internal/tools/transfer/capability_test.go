package transfer_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/tools/transfer"
)

func TestLocalCopyKeepsCapabilitiesOfEveryType(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("setting owners and capabilities needs root")
	}
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		// A vfs_cap_data of revision 2 that permits CAP_NET_BIND_SERVICE.
		expected := []byte{3: 2, 5: 4, 19: 0}
		f.writeFile("directory/file", 1)
		require.NoError(t, os.Symlink("missing", f.getPath("symlink")))
		require.NoError(t, unix.Mkfifo(f.getPath("fifo"), 0o600))
		require.NoError(t, unix.Mknod(f.getPath("socket"), unix.S_IFSOCK|0o600, 0))
		names := []string{"directory", "directory/file", "symlink", "fifo", "socket"}
		for _, name := range names {
			require.NoError(t, os.Lchown(f.getPath(name), userID, primaryGroup))
			require.NoError(t, unix.Lsetxattr(f.getPath(name), posix.CapabilityXattr, expected, 0))
		}
		outputDirectory := t.TempDir()
		f.syncPaths(transfer.Options{}, f.source, "kivo:/site")
		f.syncPaths(transfer.Options{}, "kivo:/site", outputDirectory)
		for _, name := range names {
			actual := make([]byte, len(expected))
			_, err := unix.Lgetxattr(filepath.Join(outputDirectory, name), posix.CapabilityXattr, actual)
			require.NoError(t, err, name)
			require.Equal(t, expected, actual, name)
		}
		require.Empty(t, f.syncPaths(transfer.Options{}, "kivo:/site", outputDirectory))
	})
}
