package devcluster_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

// generateContent returns the inline, small or bulk content of the file with the given index.
func generateContent(index int) []byte {
	content := make([]byte, []int{100, 10_000, 300_000}[index%3])
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(content)
	return content
}

func TestUpAfterSIGKILLOfEveryProcessKeepsAcknowledgedFiles(t *testing.T) {
	const writersPerMount, minSaveCount = 4, 120
	cluster := devtest.Start(t, "--shards", "4")
	var (
		writers              sync.WaitGroup
		savedIndexes         sync.Map
		nextIndex, saveCount atomic.Int64
		isKilled             atomic.Bool
	)
	for _, mount := range slices.Repeat(cluster.Mounts, writersPerMount) {
		writers.Go(func() {
			for !isKilled.Load() {
				index := int(nextIndex.Add(1))
				if os.WriteFile(filepath.Join(mount.Path, fmt.Sprint(index)), generateContent(index), 0o600) == nil {
					savedIndexes.Store(index, true)
					saveCount.Add(1)
				}
			}
		})
	}
	require.Eventually(t, func() bool { return saveCount.Load() >= minSaveCount }, time.Minute, time.Millisecond)
	// Stopping all processes first keeps each from reacting to the death of another.
	pids := []int{cluster.ControllerPID}
	for _, member := range slices.Concat(cluster.Nodes, cluster.Mounts) {
		pids = append(pids, member.PID, member.SupervisorPID)
	}
	pids = slices.DeleteFunc(pids, func(pid int) bool { return pid == 0 })
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, pid := range slices.Backward(pids) {
			require.NoError(t, syscall.Kill(pid, signal))
		}
	}
	isKilled.Store(true)
	writers.Wait()

	cluster.Up()
	var readers sync.WaitGroup
	for key := range savedIndexes.Range {
		for _, mount := range cluster.Mounts {
			readers.Go(func() {
				actual, err := os.ReadFile(filepath.Join(mount.Path, fmt.Sprint(key)))
				if err != nil || !bytes.Equal(generateContent(key.(int)), actual) {
					t.Errorf("file %d in %s has %d bytes that differ from the saved ones (error: %v)", key, mount.Name, len(actual), err)
				}
			})
		}
	}
	readers.Wait()
}

func TestFaultsChangeTheStateOfTheirTargets(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "2")
	path := filepath.Join(cluster.GetMountPath("europe-0"), "file")
	require.NoError(t, os.WriteFile(path, generateContent(1), 0o600))
	for _, step := range []struct {
		action   devcluster.Action
		target   string
		expected []string // The members that are not running.
	}{
		{devcluster.Snapshot, "west-node-0", nil},
		{devcluster.Pause, "east", []string{"east-node-0 paused"}},
		{devcluster.Pause, "east-0", []string{"east-node-0 paused", "east-0 paused"}},
		{devcluster.Resume, "east-node-0", []string{"east-0 paused"}},
		{devcluster.Resume, "east-0", nil},
		{devcluster.Kill, "europe-0", nil},
		{devcluster.Stop, "west-0", []string{"west-0 stopped"}},
		{devcluster.Start, "west-0", nil},
		{devcluster.Restore, "west", []string{"west-node-0 stopped"}},
		{devcluster.Start, "west", nil},
		{devcluster.Wipe, "west-node-0", []string{"west-node-0 stopped"}},
		{devcluster.Start, "all", nil},
	} {
		for range 2 {
			cluster.Fault(step.action, step.target)
		}
		layout, err := devcluster.GetLayout(t.Context(), cluster.Directory)
		require.NoError(t, err)
		var actual []string
		for _, member := range slices.Concat(layout.Nodes, layout.Mounts) {
			if member.State != devcluster.StateRunning {
				actual = append(actual, member.Name+" "+member.State)
			}
		}
		require.Equal(t, step.expected, actual, "%s %s", step.action, step.target)
	}
	require.Contains(t, cluster.Run("status", "--wait-healthy", "2m"), "HEALTHY")
	actual, err := os.ReadFile(filepath.Join(cluster.GetMountPath("west-0"), "file"))
	require.NoError(t, err)
	require.Equal(t, generateContent(1), actual)

	require.ErrorContains(t, devcluster.Fault(t.Context(), cluster.Directory, devcluster.Wipe, "east-0"), "is a mount")
	require.ErrorContains(t, devcluster.Fault(t.Context(), cluster.Directory, devcluster.Kill, "asia"), `unknown target "asia"`)
	require.ErrorContains(t, devcluster.Fault(t.Context(), cluster.Directory, "reboot", "east"), `unknown action "reboot"`)

	cluster.Fault(devcluster.Partition, "west")
	cluster.Fault(devcluster.Kill, "east")
	cluster.Fault(devcluster.Pause, "europe-0")
	cluster.Run("dev", "up", "--detach", "--dir", cluster.Directory)
	require.FileExists(t, path)

	cluster.Fault(devcluster.Partition, "europe")
	cluster.Fault(devcluster.Pause, "all")
	require.NoError(t, devcluster.Down(t.Context(), cluster.Directory))
	require.NoFileExists(t, path)
	_, err = devcluster.GetLayout(t.Context(), cluster.Directory)
	require.ErrorIs(t, err, devcluster.ErrNotRunning)
}
