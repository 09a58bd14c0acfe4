package verify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/tools/verify/check"
	"github.com/kivane/kivo/internal/tools/verify/fault"
	"github.com/kivane/kivo/internal/tools/verify/history"
	"github.com/kivane/kivo/internal/tools/verify/workload"
)

const (
	// stopTimeout is the time for the last calls to return after the last fault.
	stopTimeout = 2 * check.RecoveryLimit
	// auditTimeout bounds the audit, including its retries.
	auditTimeout = 5 * time.Minute
	// evidencePeriod is the time between two counts of the evidence while a run is extended.
	evidencePeriod = 5 * time.Second
	// MaxWorkersPerMount bounds Recorder.WorkersPerMount.
	MaxWorkersPerMount = 16
)

// Recorder records the operations of this host's mounts.
type Recorder struct {
	// WorkerCommand starts a process that calls RunWorker.
	WorkerCommand   []string
	Mounts          []workload.Mount
	WorkersPerMount int
	// MaxExtension is the time for which Record may continue past its duration, until every
	// kind of fault has been injected and every check has enough evidence.
	MaxExtension time.Duration
	// Template holds the fields that all workers share.
	Template workload.Config
}

// Validate checks the fields that users set.
func (r *Recorder) Validate() error {
	if r.WorkersPerMount < 1 || r.WorkersPerMount > MaxWorkersPerMount {
		return fmt.Errorf("%d workers per mount: expected 1 to %d", r.WorkersPerMount, MaxWorkersPerMount)
	}
	if r.MaxExtension < 0 {
		return fmt.Errorf("the longest extension is %v: expected 0 or more", r.MaxExtension)
	}
	if len(r.Mounts) == 0 {
		return errors.New("there is no mount to run on")
	}
	for index, name := range r.Template.Workloads {
		if slices.Contains(r.Template.Workloads[:index], name) {
			return fmt.Errorf("workload %q is named twice", name)
		}
		if !slices.Contains(workload.ListWorkloads(), name) {
			return fmt.Errorf("unknown workload %q: expected one of %v", name, workload.ListWorkloads())
		}
	}
	return nil
}

// ErrNotStarted is returned by Record if it ran no workload.
var ErrNotStarted = errors.New("the workloads did not start")

// Record runs the workloads for duration or until ctx ends, under the faults of
// injector if that is not nil. A call that does not return stays pending in the history.
func (r *Recorder) Record(ctx context.Context, duration time.Duration, injector *fault.Injector) error {
	if earlier, _ := filepath.Glob(filepath.Join(r.Template.OutputDirectory, "*"+history.FileExtension)); len(earlier) > 0 {
		return fmt.Errorf("%w: %s holds the history of another run", ErrNotStarted, r.Template.OutputDirectory)
	}
	if err := workload.Prepare(r.Mounts[0], r.Template.RunDirectory); err != nil {
		return fmt.Errorf("%w: creating the initial files in %s: %w", ErrNotStarted, r.Mounts[0].Path, err)
	}
	var configs []workload.Config
	for _, mount := range r.Mounts {
		for index := range r.WorkersPerMount {
			config := r.Template
			config.Mount, config.Name = mount, fmt.Sprintf("%s.%d", mount.Name, index)
			configs = append(configs, config)
		}
	}
	workers, err := r.startWorkers(configs)
	ctx, cancel := context.WithTimeout(ctx, duration+r.MaxExtension)
	var extension sync.WaitGroup
	defer extension.Wait()
	defer cancel()
	extension.Go(func() {
		for delay := duration; wait.Sleep(ctx, delay) == nil; delay = evidencePeriod {
			if r.MaxExtension > 0 && r.hasEnoughEvidence(injector) {
				cancel()
			}
		}
	})
	if err == nil && injector != nil {
		err = injector.Run(ctx, r.Template.Clock, r.Template.OutputDirectory)
	} else if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, stopWorkers(workers))
}

// hasEnoughEvidence looks at the history so far. Its verdict is ignored, because calls are still in progress.
func (r *Recorder) hasEnoughEvidence(injector *fault.Injector) bool {
	if injector != nil && !injector.HasInjectedEveryKind() {
		return false
	}
	report, err := Check([]string{r.Template.OutputDirectory}, 0)
	return err == nil && !report.NeedsEvidence() // It fails if a worker is in the middle of a line.
}

// Audit reads the final state through every mount. All workers, on all hosts, must have stopped.
func (r *Recorder) Audit(ctx context.Context) error {
	var configs []workload.Config
	delay := r.getAuditDelay()
	for _, mount := range r.Mounts {
		config := r.Template
		config.Mount, config.Name, config.IsAudit, config.AuditDelay = mount, mount.Name+".audit", true, delay
		configs = append(configs, config)
	}
	ctx, cancel := context.WithTimeout(ctx, delay+auditTimeout)
	defer cancel()
	workers, err := r.startWorkers(configs)
	for _, worker := range workers {
		select {
		case <-worker.exited:
		case <-ctx.Done():
			err = errors.Join(err, fmt.Errorf("%s did not finish: %w", worker.name, ctx.Err()))
		}
	}
	return errors.Join(err, stopWorkers(workers))
}

// getAuditDelay returns the time that a mount has to agree with the others after it has regained its session.
// That is 0 if the history shows that no fault was injected and no call has failed.
func (r *Recorder) getAuditDelay() time.Duration {
	run, err := history.Load(r.Template.OutputDirectory)
	if err != nil || len(run.Faults) > 0 || slices.ContainsFunc(run.Operations, func(o *history.Operation) bool { return !o.IsCompleted() }) {
		return check.RecoveryLimit
	}
	return 0
}

// workerProcess stops when its standard input is closed, so it never outlives its parent for long.
type workerProcess struct {
	name    string
	command *exec.Cmd
	input   io.Closer
	exited  chan struct{}
	err     error // valid once exited is closed
}

func (r *Recorder) startWorkers(configs []workload.Config) (workers []*workerProcess, err error) {
	for _, config := range configs {
		command := exec.Command(r.WorkerCommand[0], r.WorkerCommand[1:]...)
		command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
		input, err := command.StdinPipe()
		if err != nil {
			return workers, err
		}
		if err := command.Start(); err != nil {
			return workers, err
		}
		worker := &workerProcess{name: config.Name, command: command, input: input, exited: make(chan struct{})}
		workers = append(workers, worker)
		go func() {
			worker.err = command.Wait()
			close(worker.exited)
		}()
		if err := json.NewEncoder(input).Encode(config); err != nil {
			return workers, fmt.Errorf("configuring worker %s: %w", config.Name, err)
		}
	}
	return workers, nil
}

func stopWorkers(workers []*workerProcess) (err error) {
	for _, worker := range workers {
		_ = worker.input.Close() // It is closed already if the worker has exited.
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	for _, worker := range workers {
		select {
		case <-worker.exited:
			if worker.err != nil {
				err = errors.Join(err, fmt.Errorf("worker %s: %w", worker.name, worker.err))
			}
		case <-ctx.Done():
			// Even SIGKILL waits for a FUSE request, so the process is not awaited.
			slog.Warn("killing a worker whose system calls did not return", "worker", worker.name, "timeout", stopTimeout)
			_ = worker.command.Process.Kill()
		}
	}
	return err
}

// RunWorker is the body of a worker process. It reads a workload.Config from input, and runs until input ends.
func RunWorker(ctx context.Context, input io.Reader) error {
	var config workload.Config
	if err := json.NewDecoder(input).Decode(&config); err != nil {
		return fmt.Errorf("reading the worker's configuration: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		cancel()
	}()
	return workload.Run(ctx, config)
}

// Check loads the histories in directories and checks them. Each host's clock
// may differ from real time by up to clockUncertainty.
func Check(directories []string, clockUncertainty time.Duration) (*check.Report, error) {
	run, err := history.Load(directories...)
	if err != nil {
		return nil, err
	}
	run.Widen(clockUncertainty)
	return check.Run(run), nil
}
