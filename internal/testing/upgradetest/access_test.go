package upgradetest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/provision"
)

// importFile makes the new build copy a file to the directory name, with a certificate that it issues with flags.
func (cluster *mixedCluster) importFile(name string, flags ...string) (string, error) {
	t := cluster.t
	cluster.Run(append([]string{"cert", "issue", name, "--region", "west"}, flags...)...)
	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), nil, 0o644))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	configPath := provision.GetClientPath(cluster.Directory, name)
	output, err := exec.CommandContext(ctx, cluster.newBuild, "import", source, "/"+name, "--config", configPath).CombinedOutput()
	return string(output), err
}

func TestAccessControlHoldsThroughTheUpgrade(t *testing.T) {
	cluster := startMixedCluster(t)
	root := cluster.Mounts[0].Path
	require.NoError(t, os.Mkdir(filepath.Join(root, "blog"), 0o755))
	output, err := cluster.runBuild(cluster.oldBuild, "tenant", "create", "blog", "/blog")
	require.NoError(t, err, output)
	requireAccessControl := func(suffix string) {
		output, err := cluster.importFile("scoped"+suffix, "--tenant", "blog")
		require.NoError(t, err, output)
		require.FileExists(t, filepath.Join(root, "blog", "scoped"+suffix, "file"))
		output, err = cluster.importFile("reader"+suffix, "--read-only")
		require.Error(t, err, output)
		require.NoDirExists(t, filepath.Join(root, "reader"+suffix))
		for _, mount := range cluster.Mounts {
			path := filepath.Join(mount.Path, "blog", mount.Name+suffix)
			require.NoError(t, os.WriteFile(path, []byte("content"), 0o644))
			require.ErrorIs(t, os.Rename(path, filepath.Join(mount.Path, "outside")), syscall.EXDEV)
		}
	}
	requireAccessControl("-before")
	cluster.upgradeAndFinalize()
	requireAccessControl("-after")
	cluster.requireConsistency(cluster.newBuild, newVersion)
}
