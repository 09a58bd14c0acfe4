package verify

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/verify/check"
	"github.com/kivane/kivo/internal/tools/verify/history"
	"github.com/kivane/kivo/internal/tools/verify/workload"
)

const workerArgument = "verify-worker"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == workerArgument {
		if err := RunWorker(context.Background(), os.Stdin); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

// recordUntil runs workloads on three mounts of the given directories until isDone accepts a report, and then audits.
func recordUntil(t *testing.T, paths [3]string, workloads []history.Workload, isDone func(*check.Report) bool) *check.Report {
	var mounts []workload.Mount
	for index, region := range []string{"east", "west", "europe"} {
		mounts = append(mounts, workload.Mount{Name: region + "-0", Region: region, Path: paths[index]})
	}
	output := t.TempDir()
	recorder := Recorder{
		WorkerCommand: []string{os.Args[0], workerArgument}, Mounts: mounts, WorkersPerMount: 2,
		Template: workload.Config{RunDirectory: "run", OutputDirectory: output, Workloads: workloads, Seed: 1, Clock: history.NewClock()},
	}
	for _, mount := range mounts {
		require.NoError(t, workload.Prepare(mount, "run"))
	}
	ctx, stop := context.WithCancel(t.Context())
	recorded := make(chan error, 1)
	go func() { recorded <- recorder.Record(ctx, time.Hour, nil) }()
	assert.Eventually(t, func() bool {
		report, err := Check([]string{output}, 0)
		return err == nil && isDone(report)
	}, 2*time.Minute, time.Second)
	stop()
	require.NoError(t, <-recorded)
	require.NoError(t, recorder.Audit(t.Context()))
	report, err := Check([]string{output}, 0)
	require.NoError(t, err)
	return report
}

func findCheck(report *check.Report, name string) check.Finding {
	for _, finding := range report.Findings {
		if finding.Check == name {
			return finding
		}
	}
	panic("no check called " + name)
}

// A local directory keeps every promise, so a violation here is a fault of the checks.
func TestLocalDirectoryPasses(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// Linux does not hide a half-copied append from a concurrent reader, which Kivo promises to.
	workloads := slices.DeleteFunc(workload.ListWorkloads(), func(name history.Workload) bool { return name == history.Append })
	report := recordUntil(t, [3]string{directory, directory, directory}, workloads, func(report *check.Report) bool {
		return !slices.ContainsFunc(report.Findings, func(finding check.Finding) bool {
			return finding.Verdict != check.NotApplicable && finding.EvidenceCount < 8
		})
	})
	require.Equal(t, check.Passed, report.Verdict, "%v", report)
}

// Three unrelated directories are a file system that never replicates.
func TestSeparateDirectoriesFail(t *testing.T) {
	t.Parallel()
	// These checks find violations during the recording. The others may need the audit.
	onlineChecks := []string{
		"overwrite", "ranges", "replace", "attributes", "permissions", "names", "spool", "exclusive-create", "plain-create",
		"lock-exclusion", "locked-updates", "ordering", "publish", "fencing", "directory-times",
	}
	report := recordUntil(t, [3]string{t.TempDir(), t.TempDir(), t.TempDir()}, workload.ListWorkloads(), func(report *check.Report) bool {
		return report.DurationSeconds > 3 && findCheck(report, "saved-files").EvidenceCount > 0 && findCheck(report, "edits").EvidenceCount > 0 &&
			findCheck(report, "append").Verdict != check.NotApplicable &&
			!slices.ContainsFunc(onlineChecks, func(name string) bool { return findCheck(report, name).ViolationCount == 0 })
	})
	for _, name := range append(onlineChecks, "saved-files", "edits", "append", "agreement") {
		require.Equal(t, check.Violated, findCheck(report, name).Verdict, name)
	}
}

func TestBadInputIsRefused(t *testing.T) {
	_, err := workload.NewMount("east-0", "east", filepath.Join(t.TempDir(), "missing"))
	require.ErrorIs(t, err, os.ErrNotExist)
	require.ErrorContains(t, (&Recorder{}).Validate(), "0 workers per mount")

	directory := t.TempDir()
	_, err = Check([]string{directory}, 0)
	require.ErrorContains(t, err, "holds an operation")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "new.jsonl"), []byte(`{"version":2}`), 0o644))
	_, err = Check([]string{directory}, 0)
	require.ErrorContains(t, err, "version is 2, expected 1")
}
