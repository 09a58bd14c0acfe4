// Package workload issues system calls against one mount and records them.
// It knows nothing of Kivo: it runs on any POSIX file system.
package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// auditConcurrency is the number of files that one workload audits at a time.
const auditConcurrency = 16

// remoteDirectory is likely to lie in another shard than its siblings, if it is created after three of them.
const remoteDirectory = "7"

// paddingDirectoryCount empty siblings make most workloads, but not all, start in shards of their own.
// Otherwise one shard would hold them all, and a fault of any other node would meet little load.
const paddingDirectoryCount = 12

// definition is one workload.
type definition struct {
	// directories, and files with the size of their initial content, exist before the first step.
	directories []string
	files       map[string]int64
	// prepare, if not nil, completes the initial state in the directory root.
	prepare func(root string) error
	// newSteps returns one function per goroutine of a worker. Each is called repeatedly.
	newSteps func() []func(*client)
	// audit reads the final state.
	audit func(*client)
}

var definitions = map[history.Workload]definition{
	history.Save:           saveDefinition,
	history.Edits:          editsDefinition,
	history.Removals:       removalsDefinition,
	history.Replace:        replaceDefinition,
	history.Overwrite:      overwriteDefinition,
	history.Relocated:      relocatedDefinition,
	history.Attributes:     attributesDefinition,
	history.Exclusive:      exclusiveDefinition,
	history.Creates:        createsDefinition,
	history.Names:          namesDefinition,
	history.Lock:           lockDefinition,
	history.Append:         appendDefinition,
	history.Spool:          spoolDefinition,
	history.Unlinked:       unlinkedDefinition,
	history.Moves:          movesDefinition,
	history.Permissions:    permissionsDefinition,
	history.Ranges:         rangesDefinition,
	history.Heartbeat:      heartbeatDefinition,
	history.Ordering:       orderingDefinition,
	history.Publish:        publishDefinition,
	history.Fence:          fenceDefinition,
	history.DirectoryTimes: directoryTimesDefinition,
}

// ListWorkloads returns the names of all workloads, sorted.
func ListWorkloads() []history.Workload { return slices.Sorted(maps.Keys(definitions)) }

// ListPaths returns the files and directories of workloads that exist for a whole run, relative to the run directory.
func ListPaths(workloads []history.Workload) (paths []string) {
	for _, name := range workloads {
		paths = append(paths, string(name))
		if name == history.Relocated {
			for _, parent := range treeParents {
				paths = append(paths, filepath.Join(string(name), parent))
			}
		}
		if name == history.Moves || name == history.Unlinked || name == history.Relocated || name == history.Heartbeat {
			continue
		}
		for _, path := range append(slices.Sorted(maps.Keys(definitions[name].files)), definitions[name].directories...) {
			if !slices.Contains(replaceKeys, path) && !slices.Contains(publishKeys, path) && !isSymlink(path) {
				paths = append(paths, filepath.Join(string(name), path))
			}
		}
	}
	return paths
}

// Mount is a directory of the volume, as seen through one mount.
type Mount struct {
	// Name is unique among all hosts.
	Name   string `json:"name"`
	Region string `json:"region"`
	Path   string `json:"path"`
	// IsMountPoint makes operations fail while nothing is mounted on Path.
	IsMountPoint bool `json:"is_mount_point"`
}

// NewMount describes the existing directory at path.
func NewMount(name, region, path string) (Mount, error) {
	root, isMounted, err := openRoot(path)
	if err != nil {
		return Mount{}, fmt.Errorf("mount %s: %w", name, err)
	}
	return Mount{Name: name, Region: region, Path: path, IsMountPoint: isMounted}, root.Close()
}

// Config describes one worker process.
type Config struct {
	// Name is unique among all hosts. It names the history file.
	Name  string `json:"name"`
	Mount Mount  `json:"mount"`
	// RunDirectory is the directory that Prepare created, relative to the mount.
	RunDirectory    string             `json:"run_directory"`
	OutputDirectory string             `json:"output_directory"`
	Workloads       []history.Workload `json:"workloads"`
	Seed            uint64             `json:"seed"`
	Clock           history.Clock      `json:"clock"`
	// IsAudit makes the worker read the final state once instead of running steps.
	IsAudit bool `json:"is_audit"`
	// AuditDelay is the time from the first answer of the mount to the audit.
	AuditDelay time.Duration `json:"audit_delay"`
}

type worker struct {
	Config
	writer *history.Writer
	// abort stops the worker when the history cannot be written.
	abort context.CancelCauseFunc
}

var errRecording = errors.New("recording the history")

func (w *worker) record(operation *history.Operation) {
	if err := w.writer.WriteOperation(operation); err != nil {
		w.abort(fmt.Errorf("%w: %w", errRecording, err))
	}
}

// Run issues operations until ctx ends or the audit is complete. It returns
// when all system calls have returned.
func Run(ctx context.Context, config Config) error {
	writer, err := history.CreateWriter(config.OutputDirectory, config.Name)
	if err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	owner := &worker{Config: config, writer: writer, abort: abort}

	if config.IsAudit {
		owner.runAudit(ctx)
	} else {
		owner.runSteps(ctx)
	}
	if cause := context.Cause(ctx); errors.Is(cause, errRecording) {
		err = cause
	}
	return errors.Join(err, writer.Close())
}

func (w *worker) runAudit(ctx context.Context) {
	w.newClient(ctx, history.Agreement, 0).runStep(waitForAgreement)
	var group sync.WaitGroup
	for _, name := range w.Workloads {
		group.Go(func() { w.newClient(ctx, name, 0).runStep(auditWorkload) })
	}
	group.Go(func() { w.newClient(ctx, history.Agreement, 1).runStep(auditRunDirectory) })
	group.Wait()
}

func (w *worker) runSteps(ctx context.Context) {
	var group sync.WaitGroup
	for _, name := range w.Workloads {
		for index, step := range definitions[name].newSteps() {
			group.Go(func() {
				for client := w.newClient(ctx, name, index); ctx.Err() == nil; {
					client.runStep(step)
				}
			})
		}
	}
	group.Wait()
}

func (w *worker) newClient(ctx context.Context, name history.Workload, index int) *client {
	stream := xxh3.HashString(fmt.Sprint(w.Name, "/", name, "/", index))
	return &client{worker: w, ctx: ctx, workload: name, random: rand.New(rand.NewPCG(w.Seed, stream))}
}

func auditWorkload(c *client) {
	definitions[c.workload].audit(c)
	c.recordAuditEnd()
}

func (c *client) recordAuditEnd() {
	if c.ctx.Err() == nil {
		c.call(history.Operation{Kind: history.AuditEnd}, func(*history.Result) error { return nil })
	}
}

// auditEach calls audit for every key, auditConcurrency at a time.
func (c *client) auditEach(keys []string, audit func(c *client, key string)) {
	var group errgroup.Group
	group.SetLimit(auditConcurrency)
	for _, key := range keys {
		child := *c
		child.random = rand.New(rand.NewPCG(c.random.Uint64(), c.random.Uint64()))
		group.Go(func() error {
			audit(&child, key)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

// Prepare creates runDirectory with the initial files of all workloads, unless
// it exists. Several hosts may call it at once: the tree appears by one rename.
func Prepare(mount Mount, runDirectory string) error {
	destination := filepath.Join(mount.Path, runDirectory)
	if _, err := os.Stat(destination); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	staging := destination + "." + mount.Name
	for index := range paddingDirectoryCount {
		if err := os.MkdirAll(filepath.Join(staging, fmt.Sprint("padding-", index)), 0o755); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for name, workload := range definitions {
		// Directories are placed by their number of siblings, so these are created one at a time.
		if err := os.MkdirAll(filepath.Join(staging, string(name)), 0o755); err != nil {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error { return workload.createFiles(filepath.Join(staging, string(name))) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	err := renamePath(staging, destination, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EEXIST) {
		return os.RemoveAll(staging)
	}
	return err
}

func (d definition) createFiles(root string) error {
	for _, directory := range append([]string{"."}, d.directories...) {
		if err := os.MkdirAll(filepath.Join(root, directory), 0o755); err != nil {
			return err
		}
	}
	for name, size := range d.files {
		path := filepath.Join(root, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), saveStampedFile(path, history.InitialValue, size)); err != nil {
			return err
		}
	}
	if d.prepare != nil {
		return d.prepare(root)
	}
	return nil
}

// saveStampedFile creates a file whose content and mtime both identify value.
func saveStampedFile(path string, value history.Value, size int64) error {
	return useFile(path, os.O_WRONLY|os.O_CREATE, func(file *os.File) error {
		if err := writeContent(file, generateContent(value, size)); err != nil {
			return err
		}
		return setModificationTime(path, value)
	})
}

func setModificationTime(path string, value history.Value) error {
	return os.Chtimes(path, time.Time{}, time.Unix(0, int64(value)))
}

// inspectModificationTime stores the value that the mtime of path identifies, and its size, in result.
func inspectModificationTime(result *history.Result, path string) error {
	info, err := os.Stat(path)
	if err == nil {
		result.Values, result.Size = []history.Value{history.Value(info.ModTime().UnixNano())}, info.Size()
	}
	return expectErrno(result, err, unix.ENOENT)
}

func listSteps(steps ...func(*client)) func() []func(*client) {
	return func() []func(*client) { return steps }
}

func mapToSize(names []string, size int64) map[string]int64 {
	files := make(map[string]int64, len(names))
	for _, name := range names {
		files[name] = size
	}
	return files
}
