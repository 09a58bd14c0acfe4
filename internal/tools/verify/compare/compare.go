package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/workload"
)

// The limits of Config.
const (
	MaxProgramCount = 1_000_000
	MaxStepCount    = 10_000
	MaxJobCount     = 256
)

const (
	// A program times out after baseTimeout plus stepTimeout for each of its steps.
	baseTimeout = time.Minute
	stepTimeout = time.Second
	// maxFailureCount failures end a run.
	maxFailureCount = 10
)

// Config describes a run of the programs of ProgramCount consecutive seeds.
type Config struct {
	Mounts []workload.Mount
	// RunDirectory is relative to the mounts. Each program gets a new directory in it.
	RunDirectory                      string
	FirstSeed                         uint64
	ProgramCount, StepCount, JobCount int
	// ShrinkTimeout bounds the search for a shorter program after each failure.
	ShrinkTimeout time.Duration
	// ReplayCommand runs the program of the seed that is appended to it.
	ReplayCommand string
}

// Validate checks the fields that users set.
func (c *Config) Validate() error {
	checkCount := func(name string, count, limit int) error {
		if count < 1 || count > limit {
			return fmt.Errorf("%d %s: expected 1 to %d", count, name, limit)
		}
		return nil
	}
	if len(c.Mounts) == 0 {
		return errors.New("there is no mount to run on")
	}
	return cmp.Or(checkCount("programs", c.ProgramCount, MaxProgramCount), checkCount("steps", c.StepCount, MaxStepCount), checkCount("jobs", c.JobCount, MaxJobCount))
}

// Failure is a program whose results on the mounts differ from those on a local directory.
type Failure struct {
	Seed          uint64 `json:"seed"`
	ReplayCommand string `json:"replay_command"`
	// Trace has the calls of the shortest failing program that was found. Message describes the last.
	Trace   []string `json:"trace"`
	Message string   `json:"message"`

	kind kind
}

// Report is the result of a run.
type Report struct {
	ProgramCount int `json:"program_count"`
	// ComparedCount is the number of results that had to equal those of the local directory, and did.
	ComparedCount int        `json:"compared_count"`
	Failures      []*Failure `json:"failures"`
}

func (r *Report) String() string {
	var text strings.Builder
	for _, failure := range r.Failures {
		fmt.Fprintf(&text, "seed %d:\n  %s\n  %s\n  replay: %s\n\n", failure.Seed, strings.Join(failure.Trace, "\n  "), failure.Message, failure.ReplayCommand)
	}
	fmt.Fprintf(&text, "%d of %d programs differ from a local directory; %d results were equal\n", len(r.Failures), r.ProgramCount, r.ComparedCount)
	return text.String()
}

type runner struct {
	Config
	localDirectory string
	treeCount      atomic.Int64
}

// Run runs the programs of config until ctx ends. The local directory is in os.TempDir.
func Run(ctx context.Context, config Config) (*Report, error) {
	localDirectory, err := os.MkdirTemp("", "kivo-compare-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(localDirectory)
	if err := unix.Setxattr(localDirectory, xattrNames[0], nil, 0); err != nil {
		return nil, fmt.Errorf("the local directory %s needs extended attributes; set TMPDIR: %w", localDirectory, err)
	}
	r, report := &runner{Config: config, localDirectory: localDirectory}, &Report{}
	var mu sync.Mutex
	var failureCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(config.JobCount)
	for index := 0; index < config.ProgramCount && failureCount.Load() < maxFailureCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			failure, comparedCount, err := r.checkSeed(ctx, config.FirstSeed+uint64(index))
			mu.Lock()
			defer mu.Unlock()
			report.ProgramCount++
			report.ComparedCount += comparedCount
			if failure != nil {
				failureCount.Add(1)
				report.Failures = append(report.Failures, failure)
			}
			return err
		})
	}
	err = group.Wait()
	slices.SortFunc(report.Failures, func(a, b *Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return report, err
}

func (r *runner) checkSeed(ctx context.Context, seed uint64) (failure *Failure, comparedCount int, err error) {
	scratch, localPath, err := r.createLocalTree()
	if err != nil {
		return nil, 0, err
	}
	generated := generateProgram(seed, len(r.Mounts), r.StepCount, scratch)
	scratch.close()
	if err := os.RemoveAll(localPath); err != nil {
		return nil, 0, err
	}
	if failure, comparedCount, err = r.runProgram(ctx, generated); failure == nil {
		return nil, comparedCount, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.ShrinkTimeout)
	defer cancel()
	shrinkSteps(ctx, generated.steps, func(steps []step) bool {
		shorter, _, _ := r.runProgram(ctx, program{generated.homeMount, steps}) // After an error the longer program is reported.
		if shorter == nil || shorter.kind != failure.kind {
			return false
		}
		failure = shorter
		return true
	})
	failure.Seed, failure.ReplayCommand = seed, fmt.Sprint(r.ReplayCommand, " ", seed)
	return failure, comparedCount, nil
}

// shrinkSteps removes ever shorter runs of steps, while isFailing accepts the rest and until ctx ends.
func shrinkSteps(ctx context.Context, steps []step, isFailing func([]step) bool) {
	for length := (len(steps) + 1) / 2; length > 0; {
		previousCount := len(steps)
		for end := len(steps); end > 0 && ctx.Err() == nil; end -= length {
			if candidate := slices.Concat(steps[:max(0, end-length)], steps[end:]); isFailing(candidate) {
				steps = candidate
			}
		}
		if length > 1 || len(steps) == previousCount {
			length /= 2
		}
	}
}

func (r *runner) createLocalTree() (local *tree, path string, err error) {
	path = filepath.Join(r.localDirectory, fmt.Sprint(r.treeCount.Add(1)))
	local, err = createTree(slices.Repeat([]string{path}, len(r.Mounts)), 0)
	return local, path, err
}

// runProgram returns a nil failure if all results are equal.
func (r *runner) runProgram(ctx context.Context, p program) (failure *Failure, comparedCount int, err error) {
	local, localPath, err := r.createLocalTree()
	if err != nil {
		return nil, 0, err
	}
	e := &execution{local: local, unsaved: newUnsavedChanges(), mounts: make(map[int]int)}
	var paths []string
	for _, mount := range r.Mounts {
		e.mountNames, paths = append(e.mountNames, mount.Name), append(paths, filepath.Join(mount.Path, r.RunDirectory, filepath.Base(localPath)))
	}
	if e.mounted, err = createTree(paths, p.homeMount); err != nil {
		local.close()
		return nil, 0, err
	}
	e.addTrace(step{mount: p.homeMount}, "mkdir(%s)", paths[p.homeMount])
	finished := make(chan *mismatch, 1)
	go func() {
		found := e.runProgram(p.steps)
		e.mounted.close()
		local.close()
		_ = os.RemoveAll(localPath) // Run removes its parent too.
		finished <- found
	}()
	var found *mismatch
	timeout, isFinished := baseTimeout+time.Duration(len(p.steps))*stepTimeout, false
	select {
	case found = <-finished:
		isFinished = true
	case <-time.After(timeout):
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if !isFinished {
		found = &mismatch{message: fmt.Sprintf("%v on %s had not returned after %v", e.currentStep, e.mountNames[e.currentStep.mount], timeout)}
	}
	if found != nil {
		failure = &Failure{Trace: slices.Clone(e.trace), Message: found.message, kind: found.step.kind}
	}
	return failure, e.comparedCount, nil
}
