// Package devtest starts dev clusters for tests that need real processes and mounts.
package devtest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/tools/devcluster"
)

// If these environment variables are set, a test fails instead of skipping where FUSE or a program is unavailable.
const (
	RequireFUSEVariable  = "KIVO_REQUIRE_FUSE"
	RequireToolsVariable = "KIVO_REQUIRE_TOOLS"
)

// ExecutableVariable names a kivo binary that tests use instead of building one.
const ExecutableVariable = "KIVO_TEST_EXECUTABLE"

const (
	commandTimeout = 3 * time.Minute
	logTailSize    = 4 << 10
)

// buildExecutable returns the path of kivo in the build cache, which all test binaries share.
var buildExecutable = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(ExecutableVariable); path != "" {
		return path, nil
	}
	command := exec.Command("go", "tool", "-n", "kivo")
	command.Stderr = os.Stderr
	// After a build, the first call prints a temporary path that no longer exists.
	if err := command.Run(); err != nil {
		return "", fmt.Errorf("build kivo: %w", err)
	}
	path, err := exec.Command(command.Path, command.Args[1:]...).Output()
	return string(bytes.TrimSpace(path)), err
})

// GetExecutable returns the path of the kivo binary of this checkout.
func GetExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildExecutable()
	require.NoError(t, err)
	return path
}

// RequireFUSE skips the test if this process cannot mount.
func RequireFUSE(t testing.TB) {
	t.Helper()
	if err := supervisor.CheckDevice(); err != nil {
		require.Empty(t, os.Getenv(RequireFUSEVariable), "FUSE is required: %v", err)
		t.Skipf("FUSE is unavailable: %v", err)
	}
}

// RequireTool returns the path of the program called name, and skips the test if it is not installed.
func RequireTool(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		require.Empty(t, os.Getenv(RequireToolsVariable), "%s is required: %v", name, err)
		t.Skipf("%s is not installed", name)
	}
	return path
}

// Cluster is a dev cluster in a temporary directory. Its methods fail the test on errors.
type Cluster struct {
	// Layout is the state at the last Up.
	*devcluster.Layout
	Executable string
	t          testing.TB
}

// Start runs `kivo dev up` with flags, and stops the cluster when the test
// ends. The controller is a separate process: in the test's own, a page fault
// on a mount could block the garbage collector, and with it the proxies.
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	return StartExecutable(t, "", flags...)
}

// StartExecutable is Start with another kivo binary than this checkout's, unless executable is empty.
func StartExecutable(t testing.TB, executable string, flags ...string) *Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("dev clusters do not run with -short")
	}
	if !strings.Contains(strings.ReplaceAll(strings.Join(flags, " "), "=", " "), "--mounts-per-region 0") {
		RequireFUSE(t)
	}
	if executable == "" {
		executable = GetExecutable(t)
	}
	directory := filepath.Join(t.TempDir(), "cluster")
	cluster := &Cluster{Layout: &devcluster.Layout{Directory: directory}, Executable: executable, t: t}
	t.Cleanup(func() {
		assert.NoError(t, devcluster.Down(context.WithoutCancel(t.Context()), directory))
		cluster.printLogsOnFailure()
	})
	cluster.Up(flags...)
	return cluster
}

// Up runs `kivo dev up` on the cluster's directory, where no controller may be running.
func (cluster *Cluster) Up(flags ...string) {
	cluster.t.Helper()
	command := exec.Command(cluster.Executable, append([]string{"dev", "up", "--json", "--dir", cluster.Directory}, flags...)...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.StdoutPipe()
	require.NoError(cluster.t, err)
	// The cluster stops if the test binary times out or is killed.
	exited, err := StartChild(command)
	require.NoError(cluster.t, err)
	layout := &devcluster.Layout{}
	if json.NewDecoder(output).Decode(layout) != nil {
		err := <-exited
		require.FailNow(cluster.t, "kivo dev up failed", "%v\n%s", err, &errorOutput)
	}
	cluster.Layout = layout
}

// Fault is `kivo dev fault`.
func (cluster *Cluster) Fault(action devcluster.Action, target string) {
	cluster.t.Helper()
	require.NoError(cluster.t, devcluster.Fault(context.WithoutCancel(cluster.t.Context()), cluster.Directory, action, target))
}

// Run runs kivo with the administrator's configuration and returns its standard output.
func (cluster *Cluster) Run(arguments ...string) string {
	cluster.t.Helper()
	ctx, cancel := context.WithTimeout(cluster.t.Context(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, cluster.Executable, arguments...)
	var errorOutput bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), "KIVO_CONFIG="+cluster.AdminConfig), &errorOutput
	output, err := command.Output()
	require.NoError(cluster.t, err, "kivo %s\n%s%s", strings.Join(arguments, " "), output, &errorOutput)
	return string(output)
}

func (cluster *Cluster) printLogsOnFailure() {
	if !cluster.t.Failed() {
		return
	}
	paths, _ := filepath.Glob(devcluster.GetLogPath(cluster.Directory, "*"))
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil {
			cluster.t.Logf("end of %s:\n%s", filepath.Base(path), content[max(0, len(content)-logTailSize):])
		}
	}
}
