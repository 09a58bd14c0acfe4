package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
)

const (
	// watchPeriod selects the seeds with a watcher. It is coprime with the other periods.
	watchPeriod       = 11
	watchedSeedCount  = 3
	watchWriterCount  = 2
	watchCallTimeout  = 3 * time.Second
	watchRestartDelay = 100 * time.Millisecond
	// recentFileCount files are changed and cached.
	recentFileCount = 3
)

var errUnsavedFile = errors.New("the reader has unsaved changes of the file")

// watchRun keeps a copy of a directory's file sizes by events alone, while clients change the directory and faults occur. The watcher
// keeps moving to another client, with its cursor. After each event some other client reads the name, perhaps from its cache.
type watchRun struct {
	*scenario
	// random is apart from the scenario's, so the faults of a seed do not depend on it.
	random     *rand.Rand
	path       string
	fileCount  int
	isStopping bool
	taskCount  int

	cursor string
	// generation identifies the current watcher. An earlier one may still run in a client that was paused.
	generation int
	sizes      map[string]uint64
	gapCount   int
	// eventCounts and changeCounts count the events and the acknowledged changes. The latter omits those that a gap may cover.
	eventCounts, changeCounts map[watchedChange]int
}

type watchedChange struct {
	kind client.EventKind
	name string
}

// startWatches returns nil for a seed without a watcher.
func (run *scenario) startWatches(seed uint64) (*watchRun, error) {
	if seed%watchPeriod >= watchedSeedCount {
		return nil, nil
	}
	random, creator := rand.New(rand.NewPCG(seed, 4)), run.clients[0]
	watches := &watchRun{
		scenario: run, random: random, path: pickRandom(random, run.directories...).path + "/watched/",
		sizes: map[string]uint64{}, eventCounts: map[watchedChange]int{}, changeCounts: map[watchedChange]int{},
	}
	if err := creator.call(recoveryTimeout, func(ctx context.Context) error {
		if err := creator.client.MkdirAll(ctx, watches.path, 0o755); err != nil {
			return err
		}
		watcher, err := creator.client.Watch(ctx, watches.path, "")
		if err == nil {
			watcher.Close()
			watches.cursor = watcher.GetCursor()
		}
		return err
	}); err != nil {
		return nil, err
	}
	run.admin.process.Go(func() {
		for {
			watches.runWatcher()
			time.Sleep(watchRestartDelay)
		}
	})
	for range watchWriterCount {
		watches.taskCount++
		run.admin.process.Go(func() {
			for !watches.isStopping {
				time.Sleep(pickDuration(random, time.Millisecond, 400*time.Millisecond))
				_ = watches.callAnyClient(watchCallTimeout, watches.changeDirectory) // Any fault, and the other writer, can make a change fail.
			}
			watches.taskCount--
		})
	}
	return watches, nil
}

func (run *watchRun) callAnyClient(timeout time.Duration, function func(context.Context, *client.Client) error) error {
	target := pickRandom(run.random, run.clients...)
	connection := target.client
	if connection == nil || target.isBusy {
		time.Sleep(pollInterval)
		return syscall.EAGAIN
	}
	return target.call(timeout, func(ctx context.Context) error { return function(ctx, connection) })
}

func (run *watchRun) changeDirectory(ctx context.Context, connection *client.Client) error {
	name, newName := fmt.Sprint(run.fileCount-run.random.IntN(recentFileCount)), fmt.Sprint(run.fileCount+1)
	stagedPath := pickRandom(run.random, run.directories...).path + "/staged-" + fmt.Sprint(run.random.Uint64())
	content, gapCount := make([]byte, pickRandom(run.random, 10, 20<<10)), run.gapCount
	change := watchedChange{client.EventSaved, name}
	var err error
	switch run.random.IntN(8) {
	case 0:
		run.fileCount++
		change.name, err = newName, connection.WriteFile(ctx, run.path+newName, content, 0o644)
	case 1, 2:
		run.fileCount++
		if change, err = (watchedChange{client.EventMovedIn, newName}), connection.WriteFile(ctx, stagedPath, content, 0o644); err == nil {
			err = connection.Rename(ctx, stagedPath, run.path+newName)
		}
	case 3:
		run.fileCount++
		change, err = watchedChange{client.EventRenamed, newName}, connection.Rename(ctx, run.path+name, run.path+newName)
	case 4:
		change.kind, err = client.EventRemoved, connection.Remove(ctx, run.path+name)
	case 5:
		change.kind, err = client.EventMovedOut, connection.Rename(ctx, run.path+name, stagedPath)
	default:
		// The file may have lost its name, or have another one, by the commit. Only its size shows the event.
		file, err := connection.OpenFile(ctx, run.path+name, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		_, err = file.Write(content)
		return cmp.Or(err, file.Close())
	}
	if err == nil && change.kind != client.EventSaved && gapCount == run.gapCount {
		run.changeCounts[change]++
	}
	// The next change of these names must recall this client's cache.
	for _, number := range []int{run.fileCount, run.fileCount + 1} {
		_, _ = connection.Resolve(ctx, fmt.Sprint(run.path, number))
	}
	return err
}

// runWatcher watches from a random client for a random time. The cursor advances only past events that have been handled.
func (run *watchRun) runWatcher() {
	run.generation++
	generation, duration := run.generation, pickDuration(run.random, 500*time.Millisecond, 8*time.Second)
	_ = run.callAnyClient(duration+watchCallTimeout, func(ctx context.Context, connection *client.Client) error {
		ctx, cancel := context.WithTimeout(ctx, duration)
		defer cancel()
		watcher, err := connection.Watch(ctx, run.path, run.cursor)
		for err == nil {
			var event client.Event
			if event, err = watcher.Next(ctx); err == nil {
				err = run.handleEvent(event, generation)
			} else if errno := client.GetErrno(err); errno != syscall.EINTR && errno != syscall.EIO {
				run.reportViolation("the watcher failed: %v", err)
			}
		}
		if watcher != nil {
			watcher.Close()
		}
		return nil
	})
}

func (run *watchRun) handleEvent(event client.Event, generation int) error {
	names := slices.DeleteFunc([]string{event.Name, event.OldName}, func(name string) bool { return name == "" })
	sizes, err := run.readSizes(names)
	if err != nil || generation != run.generation {
		return cmp.Or[error](err, syscall.ECANCELED)
	}
	run.trace("watcher: %s %q %q, sizes %v", event.Kind, event.Name, event.OldName, sizes)
	run.outcome.Counts["watch event "+string(event.Kind)]++
	if event.Kind == client.EventGap {
		if !run.mayFail {
			run.reportViolation("the watcher reported a gap before any fault")
		}
		run.gapCount++
		clear(run.sizes)
		clear(run.changeCounts)
	}
	for _, name := range names {
		delete(run.sizes, name)
	}
	maps.Copy(run.sizes, sizes)
	change := watchedChange{event.Kind, event.Name}
	if run.eventCounts[change]++; run.eventCounts[change] > 1 && event.Kind != client.EventSaved && event.Kind != client.EventGap && event.Kind != client.EventAttributes {
		run.reportViolation("the watcher reported %v twice", change)
	}
	run.cursor = event.Cursor
	return nil
}

// readSizes returns the size of each of names that exists, as a random client sees it. Without names, it lists the directory.
func (run *watchRun) readSizes(names []string) (map[string]uint64, error) {
	sizes := map[string]uint64{}
	return sizes, run.callAnyClient(recoveryTimeout/3, func(ctx context.Context, connection *client.Client) error {
		if len(names) == 0 {
			entries, err := connection.ReadDir(ctx, run.path)
			if err != nil {
				return err
			}
			for _, entry := range entries {
				names = append(names, entry.Name())
			}
		}
		for _, name := range names {
			switch attributes, err := connection.Resolve(ctx, run.path+name); {
			case errors.Is(err, syscall.ENOENT):
			case err != nil:
				return err
			case attributes.HasBufferedData || attributes.ContentVersion == 0:
				return errUnsavedFile
			default:
				sizes[name] = attributes.Size
			}
		}
		return nil
	})
}

// stopTasks ends the changes. It does nothing on a nil run.
func (run *watchRun) stopTasks() {
	if run != nil {
		run.isStopping = true
	}
}

// checkWatcher fails unless the events come to account for every acknowledged change. It does nothing on a nil run.
func (run *watchRun) checkWatcher() error {
	if run == nil {
		return nil
	}
	if !waitUntil(recoveryTimeout, func() bool { return run.taskCount == 0 }) {
		return fmt.Errorf("%d writers of the watched directory have not returned after %v", run.taskCount, recoveryTimeout)
	}
	err := run.compareSizes()
	for deadline := time.Now().Add(2 * recoveryTimeout); err != nil && time.Now().Before(deadline); err = run.compareSizes() {
		time.Sleep(time.Second)
	}
	return err
}

func (run *watchRun) compareSizes() error {
	for change := range run.changeCounts {
		if run.eventCounts[change] == 0 {
			return fmt.Errorf("the watcher has reported neither %v nor a gap", change)
		}
	}
	sizes, err := run.readSizes(nil)
	if err == nil && !maps.Equal(sizes, run.sizes) {
		return fmt.Errorf("the events yield the file sizes %v, expected %v", run.sizes, sizes)
	}
	return err
}
