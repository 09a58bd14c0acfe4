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

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/volume"
)

// importFile makes the new build copy a file to the directory identity.Name, with a new certificate for identity.
func (cluster *mixedCluster) importFile(identity pki.Identity) (string, error) {
	t := cluster.t
	directory, err := provision.Open(cluster.Directory)
	require.NoError(t, err)
	identity.Role = pki.RoleClient
	require.NoError(t, directory.WriteIdentity(identity, config.Client{Region: "west"}))
	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), nil, 0o644))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	configPath := provision.GetClientPath(cluster.Directory, identity.Name)
	output, err := exec.CommandContext(ctx, cluster.newBuild, "import", source, "/"+identity.Name, "--config", configPath).CombinedOutput()
	return string(output), err
}

func TestAccessControlHoldsThroughTheUpgrade(t *testing.T) {
	cluster := startMixedCluster(t)
	root := cluster.Mounts[0].Path
	require.NoError(t, os.Mkdir(filepath.Join(root, "blog"), 0o755))
	output, err := cluster.runBuild(cluster.oldBuild, "tenant", "create", "blog", "/blog")
	require.NoError(t, err, output)
	var tenants []struct{ ID volume.TenantID }
	cluster.decodeOutput(&tenants, "tenant", "list")
	require.Len(t, tenants, 1)
	requireAccessControl := func(suffix string) {
		output, err := cluster.importFile(pki.Identity{Name: "scoped" + suffix, Tenant: tenants[0].ID})
		require.NoError(t, err, output)
		require.FileExists(t, filepath.Join(root, "blog", "scoped"+suffix, "file"))
		output, err = cluster.importFile(pki.Identity{Name: "reader" + suffix, IsReadOnly: true})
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
