package upgradetest

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/health"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
	"github.com/kivane/kivo/internal/volume"
)

var previousRelease = flag.String("previous-release", "", "absolute `path` of the kivo binary of the previous release")

const (
	oldVersion, newVersion = volume.PreviousClusterVersion, volume.LatestClusterVersion
	// The mounts of the other regions have the old build.
	newMountName = "west-0"
)

// launcher replaces the controller's executable. Beside it, a file for each node and mount lists builds, which it starts in rotation.
const launcher = `#!/bin/sh
set -eu
if [ "$1" = server ]; then name=$(basename "$(dirname "$3")"); else name=$(basename "$2"); fi
list=$(dirname "$0")/$name
read -r build <"$list"
{ tail -n +2 "$list" && echo "$build"; } >"$list.next"
mv "$list.next" "$list"
exec "$build" "$@"
`

// mixedCluster is a dev cluster that the previous release has created. Its commands run the new build.
type mixedCluster struct {
	*devtest.Cluster
	t                  *testing.T
	oldBuild, newBuild string
	launcherDirectory  string
}

func startMixedCluster(t *testing.T) *mixedCluster {
	if *previousRelease == "" {
		t.Skip("needs -previous-release: run `make test-upgrade`")
	}
	t.Parallel()
	cluster := &mixedCluster{t: t, oldBuild: *previousRelease, newBuild: devtest.GetExecutable(t), launcherDirectory: t.TempDir()}
	executable := filepath.Join(cluster.launcherDirectory, "kivo")
	// If this process wrote the copy, a concurrent fork could inherit the descriptor and make the exec fail with ETXTBSY.
	output, err := exec.CommandContext(t.Context(), "cp", cluster.oldBuild, executable).CombinedOutput()
	require.NoError(t, err, "%s", output)
	cluster.Cluster = devtest.StartExecutable(t, executable, "--shards", "4")
	cluster.Executable = cluster.newBuild
	require.NoError(t, os.Remove(executable))
	require.NoError(t, os.WriteFile(executable, []byte(launcher), 0o755))
	for _, member := range append(cluster.Nodes, cluster.Mounts...) {
		cluster.setBuilds(member.Name, cluster.oldBuild)
	}
	for _, node := range cluster.waitUntilHealthy().Nodes {
		require.Equal(t, oldVersion, node.SupportedVersion, "-previous-release is %s", cluster.oldBuild)
	}
	cluster.setBuilds(newMountName, cluster.newBuild)
	cluster.Fault(devcluster.Stop, newMountName)
	_, err = devcluster.ClearFaults(t.Context(), cluster.Directory)
	require.NoError(t, err)
	return cluster
}

// setBuilds selects the builds of the next starts of a node or mount.
func (cluster *mixedCluster) setBuilds(name string, builds ...string) {
	require.NoError(cluster.t, os.WriteFile(filepath.Join(cluster.launcherDirectory, name), []byte(strings.Join(builds, "\n")+"\n"), 0o644))
}

// restartNode ends a node by action, starts it with build, and waits until the cluster is healthy.
func (cluster *mixedCluster) restartNode(action devcluster.Action, name, build string) *health.Status {
	cluster.t.Helper()
	cluster.t.Logf("%s %s, and start it with %s", action, name, build)
	cluster.setBuilds(name, build)
	cluster.Fault(action, name)
	cluster.Fault(devcluster.Start, name)
	return cluster.waitUntilHealthy()
}

func (cluster *mixedCluster) waitUntilHealthy() (status *health.Status) {
	cluster.t.Helper()
	cluster.decodeOutput(&status, "status", "--wait-healthy", "2m")
	return status
}

func (cluster *mixedCluster) decodeOutput(result any, arguments ...string) {
	cluster.t.Helper()
	require.NoError(cluster.t, json.Unmarshal([]byte(cluster.Run(append(arguments, "--json")...)), result))
}

// runBuild returns all output of an administrator's command.
func (cluster *mixedCluster) runBuild(build string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(cluster.t.Context(), build, append(arguments, "--config", cluster.AdminConfig)...).CombinedOutput()
	return string(output), err
}

// requireConsistency checks the version of the logs and data directories, that the replicas are equal, and that fsck finds no problem.
func (cluster *mixedCluster) requireConsistency(commandBuild string, expected volume.ClusterVersion) {
	cluster.t.Helper()
	require.Equal(cluster.t, expected, cluster.waitUntilHealthy().ClusterVersion)
	for _, node := range cluster.Nodes {
		content, err := os.ReadFile(filepath.Join(node.Path, "identity.json"))
		require.NoError(cluster.t, err)
		var identity map[string]any
		require.NoError(cluster.t, json.Unmarshal(content, &identity))
		require.EqualValues(cluster.t, expected, identity["format_version"], node.Name)
		// A node rebuilds a replica that differs or cannot be read, which would hide the cause from later checks.
		log := cluster.readLog(node.Name)
		require.NotContains(cluster.t, log, "level=ERROR", node.Name)
		require.NotContains(cluster.t, log, "panic", node.Name)
	}
	for _, arguments := range [][]string{{"status"}, {"sessions"}, {"node", "compare"}, {"fsck"}} {
		output, err := cluster.runBuild(commandBuild, arguments...)
		require.NoError(cluster.t, err, "%s %v\n%s", commandBuild, arguments, output)
	}
}

func (cluster *mixedCluster) readLog(name string) string {
	content, err := os.ReadFile(devcluster.GetLogPath(cluster.Directory, name))
	require.NoError(cluster.t, err)
	return string(content)
}
