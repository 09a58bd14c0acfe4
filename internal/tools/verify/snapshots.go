package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/tools/verify/fault"
	"github.com/kivane/kivo/internal/tools/verify/history"
	"github.com/kivane/kivo/internal/tools/verify/workload"
)

const (
	// keptSnapshotCount is the number of snapshots that are read after the run. Random others are deleted during it.
	keptSnapshotCount      = 6
	snapshotCommandTimeout = 2 * time.Minute
)

// SnapshotRecorder takes snapshots during a run, and records their content after it.
type SnapshotRecorder struct {
	*Recorder
	AdminConfigPath, Region string
	Interval                time.Duration
	// Injector may be nil.
	Injector *fault.Injector

	// prefix starts the names of the run's snapshots.
	prefix string
	kept   []*history.Snapshot
}

func (r *SnapshotRecorder) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, r.WorkerCommand[0], append([]string{"--config", r.AdminConfigPath}, arguments...)...)
}

// runCommand returns the standard output of kivo. No interrupt ends it, so that the run leaves no snapshot behind.
func (r *SnapshotRecorder) runCommand(arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), snapshotCommandTimeout)
	defer cancel()
	var messages bytes.Buffer
	command := r.newCommand(ctx, arguments...)
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("kivo %s: %w: %s%s", strings.Join(arguments, " "), err, output, bytes.TrimSpace(messages.Bytes()))
	}
	return output, nil
}

// RecordSnapshots takes snapshots during run, and then reads and deletes them. A volume that supports none gets none.
func (r *SnapshotRecorder) RecordSnapshots(ctx context.Context, run func() error) error {
	if r.Interval == 0 {
		return run()
	}
	if _, err := r.runCommand("snapshot", "list"); err != nil {
		slog.Warn("taking no snapshots", "error", err)
		return run()
	}
	r.prefix = fmt.Sprintf("verify-%016x-", rand.Uint64())
	takeCtx, cancel := context.WithCancel(ctx)
	var taker sync.WaitGroup
	taker.Go(func() { r.takeSnapshots(takeCtx) })
	err := run()
	cancel()
	taker.Wait()
	if ctx.Err() == nil && !errors.Is(err, ErrNotStarted) {
		// This one shows that snapshots work after the faults, and gives a short run its evidence.
		err = errors.Join(err, r.createSnapshot("final", "30s"), r.readSnapshots(ctx))
	}
	return errors.Join(err, r.deleteSnapshots())
}

func (r *SnapshotRecorder) createSnapshot(suffix, timeout string) error {
	snapshot := &history.Snapshot{Name: r.prefix + suffix, Start: r.Template.Clock.Now()}
	if _, err := r.runCommand("snapshot", "create", "--timeout", timeout, snapshot.Name); err != nil {
		return err
	}
	snapshot.End, r.kept = r.Template.Clock.Now(), append(r.kept, snapshot)
	return nil
}

// takeSnapshots ignores failed commands, which any fault can cause.
func (r *SnapshotRecorder) takeSnapshots(ctx context.Context) {
	random := rand.New(rand.NewPCG(r.Template.Seed, 0))
	for number := 0; wait.Sleep(ctx, r.Interval) == nil; number++ {
		// The first worker starts once the workloads have their files.
		if _, err := os.Stat(filepath.Join(r.Template.OutputDirectory, r.Mounts[0].Name+".0"+history.FileExtension)); err != nil {
			continue
		}
		create := func() { _ = r.createSnapshot(fmt.Sprint(number), "10s") }
		if r.Injector == nil {
			create()
		} else {
			r.Injector.RunUnlessFilled(create)
		}
		if len(r.kept) >= keptSnapshotCount {
			index := random.IntN(len(r.kept))
			_, _ = r.runCommand("snapshot", "delete", "--timeout", "10s", r.kept[index].Name)
			r.kept = slices.Delete(r.kept, index, index+1)
		}
	}
}

// readSnapshots adds the kept snapshots to the history, as kivo mount --snapshots shows them.
func (r *SnapshotRecorder) readSnapshots(ctx context.Context) (err error) {
	mountPoint, err := os.MkdirTemp("", "kivo-verify-snapshots-")
	if err != nil {
		return err
	}
	defer os.Remove(mountPoint)
	mount := r.newCommand(context.WithoutCancel(ctx), "mount", "--snapshots", "--region", r.Region, mountPoint)
	mount.Stderr, mount.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := mount.Start(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, mount.Process.Signal(syscall.SIGTERM), mount.Wait()) }()
	ctx, cancel := context.WithTimeout(ctx, snapshotCommandTimeout)
	defer cancel()
	for isMounted := false; !isMounted; isMounted, _ = mountinfo.Mounted(mountPoint) {
		if err := wait.Sleep(ctx, 50*time.Millisecond); err != nil {
			return fmt.Errorf("mount the snapshots: %w", err)
		}
	}
	writer, err := history.CreateWriter(r.Template.OutputDirectory, "snapshots")
	if err != nil {
		return err
	}
	for _, snapshot := range r.kept {
		_, checkErr := r.runCommand("fsck", "--snapshot", snapshot.Name)
		readErr := workload.ReadSnapshot(snapshot, filepath.Join(mountPoint, snapshot.Name, r.Template.RunDirectory))
		if failure := errors.Join(checkErr, readErr); failure != nil {
			snapshot.Error = failure.Error()
		}
		err = errors.Join(err, writer.WriteSnapshot(snapshot))
	}
	return errors.Join(err, writer.Close())
}

// deleteSnapshots also deletes those whose creation seemed to fail.
func (r *SnapshotRecorder) deleteSnapshots() error {
	output, err := r.runCommand("snapshot", "list", "--json")
	if err != nil {
		return err
	}
	var snapshots []struct{ Name string }
	err = json.Unmarshal(output, &snapshots)
	for _, snapshot := range snapshots {
		if strings.HasPrefix(snapshot.Name, r.prefix) {
			_, deleteErr := r.runCommand("snapshot", "delete", snapshot.Name)
			err = errors.Join(err, deleteErr)
		}
	}
	return err
}
