package upgradetest

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/tools/verify"
	"github.com/kivane/kivo/internal/tools/verify/check"
	"github.com/kivane/kivo/internal/tools/verify/history"
	"github.com/kivane/kivo/internal/tools/verify/workload"
)

// startLoad runs all workloads of `kivo verify` on every mount. The history records no fault, so any failed call is a violation.
func (cluster *mixedCluster) startLoad() (stopAndCheck func()) {
	t := cluster.t
	historyDirectory := cluster.makeHistoryDirectory()
	recorder := verify.Recorder{
		WorkerCommand: []string{cluster.newBuild, "verify", "worker"}, WorkersPerMount: 2,
		Template: workload.Config{
			RunDirectory: "verify", OutputDirectory: historyDirectory, Workloads: workload.ListWorkloads(), Seed: 1, Clock: history.NewClock(),
		},
	}
	for _, member := range cluster.Mounts {
		mount, err := workload.NewMount(member.Name, member.Region, member.Path)
		require.NoError(t, err)
		recorder.Mounts = append(recorder.Mounts, mount)
	}
	ctx, cancel := context.WithCancel(t.Context())
	recorded := make(chan error, 1)
	go func() { recorded <- recorder.Record(ctx, time.Hour, nil) }()
	stop := sync.OnceValue(func() error {
		cancel()
		return <-recorded
	})
	t.Cleanup(func() { _ = stop() })
	waitForHistory := func(description string, isDone func(*check.Report) bool) {
		poll.Poller{Interval: time.Second, Timeout: 4 * time.Minute}.WaitUntil(t, description, func() bool {
			report, err := verify.Check([]string{historyDirectory}, 0) // It fails if a worker is in the middle of a line.
			return err == nil && isDone(report)
		})
	}
	waitForHistory("the workers run", func(report *check.Report) bool { return report.OperationCount > 0 })
	return func() {
		waitForHistory("every check has evidence", func(report *check.Report) bool { return !report.NeedsEvidence() })
		require.NoError(t, stop())
		require.NoError(t, recorder.Audit(t.Context()))
		report, err := verify.Check([]string{historyDirectory}, 0)
		require.NoError(t, err)
		require.Equal(t, check.Passed, report.Verdict, "%v", report)
		t.Logf("%d operations in %.0f s", report.OperationCount, report.DurationSeconds)
	}
}

// verifyUnderFaults runs `kivo verify` until every one of kinds has been injected and every check has its evidence.
// It uses the command of the previous release, whose mounts run: they may refuse a file that was never saved for good, which this build's audit reports.
func (cluster *mixedCluster) verifyUnderFaults(maxFaultDuration time.Duration, kinds ...string) {
	t := cluster.t
	command := exec.CommandContext(t.Context(), cluster.oldBuild, "verify", "--json", "--dir", cluster.Directory,
		"--output", cluster.makeHistoryDirectory(), "--seed", "1", "--duration", "60s", "--max-extension", "4m",
		"--max-fault-duration", maxFaultDuration.String(), "--faults", strings.Join(kinds, ","))
	command.Stderr = t.Output()
	output, err := command.Output()
	var report check.Report
	require.NoError(t, json.Unmarshal(output, &report), "kivo verify: %v", err)
	require.Equal(t, check.Passed, report.Verdict, "%v", &report)
	for _, kind := range kinds {
		require.Positive(t, report.Faults[kind].Count, kind)
	}
}

// makeHistoryDirectory returns a directory that outlives a failed test.
func (cluster *mixedCluster) makeHistoryDirectory() string {
	directory, err := os.MkdirTemp("", "kivo-verify-")
	require.NoError(cluster.t, err)
	cluster.t.Cleanup(func() {
		if cluster.t.Failed() {
			cluster.t.Logf("the history is in %s", directory)
		} else {
			require.NoError(cluster.t, os.RemoveAll(directory))
		}
	})
	return directory
}

// holdLocks takes a lock through each mount. requireHeld checks that each holder can still write, and that another mount is refused.
func (cluster *mixedCluster) holdLocks() (requireHeld func()) {
	t := cluster.t
	var holders []*os.File
	for _, mount := range cluster.Mounts {
		file, err := os.Create(filepath.Join(mount.Path, "lock-"+mount.Name))
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
		require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
		holders = append(holders, file)
	}
	return func() {
		t.Helper()
		for index, holder := range holders {
			_, err := holder.WriteString("held\n")
			require.NoError(t, err)
			require.NoError(t, holder.Sync())
			contender, err := os.Open(filepath.Join(cluster.Mounts[(index+1)%len(holders)].Path, filepath.Base(holder.Name())))
			require.NoError(t, err)
			err = unix.Flock(int(contender.Fd()), unix.LOCK_EX|unix.LOCK_NB)
			require.NoError(t, contender.Close())
			require.ErrorIs(t, err, unix.EWOULDBLOCK, holder.Name())
		}
	}
}
