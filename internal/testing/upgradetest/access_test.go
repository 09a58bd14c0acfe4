package upgradetest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/tools/devcluster"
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

func TestOldNodesRefuseRestrictedCertificates(t *testing.T) {
	cluster := startMixedCluster(t)
	output, err := cluster.importFile(pki.Identity{Name: "full"})
	require.NoError(t, err, output)
	for _, identity := range []pki.Identity{{Name: "reader", IsReadOnly: true}, {Name: "scoped", Tenant: 7}} {
		output, err := cluster.importFile(identity)
		require.Error(t, err, output)
		require.Contains(t, output, "open a session")
		require.NoDirExists(t, filepath.Join(cluster.Mounts[0].Path, identity.Name))
	}
}

func TestOldMountsPreventTenants(t *testing.T) {
	cluster := startMixedCluster(t)
	require.NoError(t, os.Mkdir(filepath.Join(cluster.Mounts[0].Path, "blog"), 0o755))
	output, err := cluster.runBuild(cluster.newBuild, "tenant", "create", "blog", "/blog")
	require.Error(t, err, output)
	require.Contains(t, output, "upgrade every node")
	cluster.upgradeAndFinalize()
	cluster.listSessions()
	output, err = cluster.runBuild(cluster.newBuild, "tenant", "create", "blog", "/blog")
	require.Error(t, err, output)
	require.Contains(t, output, "has a build of cluster version 3")

	for _, mount := range cluster.Mounts {
		cluster.setBuilds(mount.Name, cluster.newBuild)
		cluster.Fault(devcluster.Stop, mount.Name)
	}
	_, err = devcluster.ClearFaults(t.Context(), cluster.Directory)
	require.NoError(t, err)
	cluster.Run("tenant", "create", "blog", "/blog")
	output, err = cluster.runBuild(cluster.oldBuild, "import", t.TempDir(), "/blog/old")
	require.Error(t, err, output)
	require.Contains(t, output, "the volume has tenants")
	cluster.requireConsistency(cluster.newBuild, newVersion)
}
