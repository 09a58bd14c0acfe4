package compare

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/workload"
)

func newConfig(programCount int, paths ...string) Config {
	config := Config{FirstSeed: 1, ProgramCount: programCount, StepCount: 60, JobCount: 2, ShrinkTimeout: time.Minute, ReplayCommand: "replay --seed"}
	for index, path := range paths {
		config.Mounts = append(config.Mounts, workload.Mount{Name: fmt.Sprint("mount-", index), Path: path})
	}
	return config
}

func TestLocalDirectoryPasses(t *testing.T) {
	directory := t.TempDir()
	config := newConfig(12, directory, directory, directory)
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, report.Failures, "%v", report)
	require.Greater(t, report.ComparedCount, config.ProgramCount*config.StepCount*9/10, "few results may be unspecified")
}

// Two unrelated directories are a file system that never replicates.
func TestSeparateDirectoriesFailWithAShortProgram(t *testing.T) {
	config := newConfig(1, t.TempDir(), t.TempDir())
	for _, mount := range config.Mounts {
		for index := range 300 {
			path := filepath.Join(mount.Path, fmt.Sprint(index))
			require.NoError(t, os.Mkdir(path, 0o777))
			require.NoError(t, os.Chmod(path, 0o777))
		}
	}
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Len(t, report.Failures, 1)
	require.Contains(t, report.String(), "replay --seed 1\n")
	require.LessOrEqual(t, len(report.Failures[0].Trace), 8, "%v", report)
}

func TestSeedFixesTheProgram(t *testing.T) {
	generate := func(seed uint64) program {
		scratch, err := createTree(slices.Repeat([]string{t.TempDir()}, 3), 0)
		require.NoError(t, err)
		defer scratch.close()
		return generateProgram(seed, 3, 200, scratch)
	}
	require.Equal(t, generate(1), generate(1))
	require.NotEqual(t, generate(1), generate(2))
}

func TestShrinkingKeepsOnlyTheStepsThatMatter(t *testing.T) {
	var steps []step
	for index := range 61 {
		steps = append(steps, step{descriptor: index})
	}
	needed := []step{steps[0], steps[17], steps[18], steps[60]}
	shrinkSteps(t.Context(), steps, func(candidate []step) bool {
		isFailing := !slices.ContainsFunc(needed, func(s step) bool { return !slices.Contains(candidate, s) })
		if isFailing {
			steps = candidate
		}
		return isFailing
	})
	require.Equal(t, needed, steps)
}

func TestOnlyUnsavedChangesOfOtherMountsAreUnspecified(t *testing.T) {
	const file, lockFile = 1, 2
	read := step{kind: callReadFile, path: "a", mount: 1}
	newDirtyFile := func() *unsavedChanges {
		unsaved := newUnsavedChanges()
		unsaved.recordStep(step{kind: callOpen, descriptor: 1, flags: unix.O_WRONLY | unix.O_APPEND}, file, false)
		require.False(t, unsaved.isResultUnspecified(read, file))
		unsaved.recordStep(step{kind: callWrite, descriptor: 1}, file, false)
		require.True(t, unsaved.isResultUnspecified(read, file))
		return unsaved
	}
	unsaved := newDirtyFile()
	require.False(t, unsaved.isResultUnspecified(step{kind: callReadFile, path: "a"}, file), "the writer's mount")
	require.False(t, unsaved.isResultUnspecified(read, lockFile), "another file")

	unsaved.recordStep(step{kind: callOpen, mount: 1, descriptor: 2, flags: unix.O_WRONLY | unix.O_APPEND}, file, false)
	for s, expected := range map[step]bool{
		{kind: callWrite, mount: 1, descriptor: 2, value: 7}: true,
		{kind: callWrite, mount: 1, descriptor: 2}:           false,
		{kind: callFtruncate, mount: 1, descriptor: 2}:       false,
	} {
		_, isBlocked := unsaved.findBlocker(s, []inode{file})
		require.Equal(t, expected, isBlocked, "%v", s)
	}

	for _, call := range []kind{callFsync, callClose} {
		unsaved = newDirtyFile()
		unsaved.recordStep(step{kind: call, descriptor: 1}, file, false)
		require.False(t, unsaved.isResultUnspecified(read, file), call)
	}

	unsaved = newDirtyFile()
	unsaved.recordStep(step{kind: callFlock, descriptor: 2, flags: unix.LOCK_EX}, lockFile, false)
	unsaved.recordStep(step{kind: callFlock, descriptor: 2, flags: unix.LOCK_UN}, lockFile, false)
	require.True(t, unsaved.isResultUnspecified(read, file))
	unsaved.recordStep(step{kind: callFlock, mount: 1, descriptor: 3, flags: unix.LOCK_SH}, lockFile, false)
	require.False(t, unsaved.isResultUnspecified(read, file), "after the lock has passed")
}
