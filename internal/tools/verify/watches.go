package verify

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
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

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/verify/history"
	"github.com/kivane/kivo/internal/tools/verify/workload"
)

const (
	// maxWatcherLifetime bounds the time after which a watcher is restarted, in the next region.
	maxWatcherLifetime = 30 * time.Second
	watchRetryInterval = 500 * time.Millisecond
	// endMarkerName is a symbolic link that is created and removed after the last operation.
	endMarkerName = "end-of-watch"
)

var errWatchUnsupported = errors.New("a node does not support watches")

// watchProcess runs kivo watch on one directory again and again, each time from the last cursor.
type watchProcess struct {
	history.Watch
	*Recorder
	layout *devcluster.Layout
	cursor string
	// started is closed by the first cursor, and stopped when run returns.
	started, stopped chan struct{}
	hasSeenMarker    bool
	// err is the last failure of the command.
	err error
}

// RecordWatches adds to the history what watchers of some workloads' directories report during run. Nodes that support none get none.
func (r *Recorder) RecordWatches(ctx context.Context, layout *devcluster.Layout, run func() error) error {
	// The first worker saves its files in a directory of its own name.
	watches := slices.DeleteFunc([]history.Watch{
		{Workload: history.Spool, Directory: history.SpoolQueue},
		{Workload: history.Names, Directory: history.SharedNameDirectory},
		{Workload: history.Save, Directory: r.Mounts[0].Name + ".0"},
	}, func(watch history.Watch) bool {
		return len(r.Template.Workloads) > 0 && !slices.Contains(r.Template.Workloads, watch.Workload)
	})
	if len(watches) == 0 || workload.Prepare(r.Mounts[0], r.Template.RunDirectory) != nil {
		return run() // It reports the failure.
	}
	watchCtx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	var processes []*watchProcess
	for index, watch := range watches {
		process := &watchProcess{Watch: watch, Recorder: r, layout: layout, started: make(chan struct{}), stopped: make(chan struct{})}
		if err := os.MkdirAll(filepath.Join(r.Mounts[0].Path, process.getPath()), 0o755); err != nil {
			return fmt.Errorf("%w: %w", ErrNotStarted, err)
		}
		processes = append(processes, process)
		running.Go(func() { process.run(watchCtx, index) })
	}
	for _, process := range processes {
		select {
		case <-process.started:
		case <-process.stopped:
		case <-time.After(auditTimeout):
			cancel()
			running.Wait()
			return fmt.Errorf("%w: the watcher of %s did not start: %w", ErrNotStarted, process.getPath(), process.err)
		}
	}
	err := run()
	if ctx.Err() != nil || errors.Is(err, ErrNotStarted) {
		return err
	}
	defer time.AfterFunc(auditTimeout, cancel).Stop()
	for _, process := range processes {
		running.Go(func() { process.markEnd(watchCtx) })
	}
	running.Wait()
	return errors.Join(err, r.writeWatches(processes))
}

func (r *Recorder) writeWatches(processes []*watchProcess) error {
	writer, err := history.CreateWriter(r.Template.OutputDirectory, "watches")
	if err != nil {
		return err
	}
	for _, process := range processes {
		switch {
		case process.hasSeenMarker:
			err = errors.Join(err, writer.WriteWatch(&process.Watch))
		case errors.Is(process.err, errWatchUnsupported):
			slog.Warn("checking no watcher", "path", process.getPath(), "error", process.err)
		default:
			err = errors.Join(err, fmt.Errorf("the watcher of %s did not catch up within %v", process.getPath(), auditTimeout), process.err)
		}
	}
	return errors.Join(err, writer.Close())
}

func (p *watchProcess) getPath() string {
	return filepath.Join("/", p.Template.RunDirectory, string(p.Workload), p.Directory)
}

// run returns once the watcher has reported the end marker.
func (p *watchProcess) run(ctx context.Context, firstRegion int) {
	defer close(p.stopped)
	random := rand.New(rand.NewPCG(p.Template.Seed, uint64(firstRegion)))
	for region := firstRegion; !p.hasSeenMarker && !errors.Is(p.err, errWatchUnsupported) && ctx.Err() == nil; region++ {
		commandCtx, cancel := context.WithTimeout(ctx, time.Second+time.Duration(random.Int64N(int64(maxWatcherLifetime))))
		if err := p.runCommand(commandCtx, cancel, p.layout.Regions[region%len(p.layout.Regions)]); commandCtx.Err() == nil {
			p.err = err
			_ = wait.Sleep(ctx, watchRetryInterval)
		}
		cancel()
	}
}

// runCommand reads the output of one kivo watch to its end. It calls stop at the end marker.
func (p *watchProcess) runCommand(ctx context.Context, stop func(), region string) error {
	var messages bytes.Buffer
	command := exec.CommandContext(ctx, p.WorkerCommand[0], "watch", "--json", "--config", p.layout.ClientConfigs[region], "--since="+p.cursor, p.getPath())
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Stderr, command.SysProcAttr = &messages, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		var line struct{ Event, Name, Cursor string }
		if json.Unmarshal(lines.Bytes(), &line) != nil {
			continue
		}
		if p.cursor == "" {
			close(p.started)
		}
		if p.cursor = line.Cursor; line.Name == endMarkerName {
			p.hasSeenMarker = true
			stop()
		} else if line.Name != "" || line.Event == history.EventGap {
			p.Events = append(p.Events, history.WatchEvent{Kind: line.Event, Name: line.Name, Time: p.Template.Clock.Now()})
		}
	}
	err = command.Wait()
	if strings.Contains(messages.String(), "does not support watches") {
		err = errWatchUnsupported
	}
	return fmt.Errorf("kivo watch in %s: %w: %s", region, err, bytes.TrimSpace(messages.Bytes()))
}

// markEnd repeats the end marker, which a gap may cover, until the watcher has stopped.
func (p *watchProcess) markEnd(ctx context.Context) {
	markerPath := filepath.Join(p.Mounts[0].Path, p.getPath(), endMarkerName)
	for ctx.Err() == nil {
		// The listing waits for undecided renames, whose events then precede the marker's.
		if _, err := os.ReadDir(filepath.Dir(markerPath)); err == nil {
			_ = os.Symlink(".", markerPath)
		}
		if err := os.Remove(markerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			_ = wait.Sleep(ctx, watchRetryInterval)
		} else if wait.UntilClosed(p.stopped, watchRetryInterval) {
			return
		}
	}
}
