package fault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/tools/bench"
	"github.com/kivane/kivo/internal/tools/verify/history"
)

const (
	commandTimeout  = 2 * time.Minute
	tryTimeout      = 10 * time.Second
	recoveryTimeout = 30 * time.Second
	healthTimeout   = 100 * time.Second

	divergenceMetric = "kivo_raft_checksum_mismatches_total"
)

// Injector runs plans against a dev cluster, through the kivo command.
type Injector struct {
	Schedule *Schedule
	// Executable is the path of the kivo command.
	Executable string
	// Directory is the dev cluster's directory, and AdminConfigPath its admin.yaml.
	Directory, AdminConfigPath string
	// DataDirectories maps the name of each node to its data directory.
	DataDirectories map[string]string
	// MetricsURLs maps the name of each node to its metrics endpoint.
	MetricsURLs map[string]string
	// FillerDirectory is a path in a mount, for the files that take up space.
	FillerDirectory string

	// These are valid during Run.
	clock      history.Clock
	writer     *history.Writer
	background sync.WaitGroup
	planCount  atomic.Int64
	filler     fillerGuard
}

// HasInjectedEveryKind may be called during Run.
func (i *Injector) HasInjectedEveryKind() bool {
	return i.planCount.Load() >= int64(len(i.Schedule.kinds))
}

// Run injects plans until ctx ends or an action fails, and leaves no fault in
// effect. It records the faults in outputDirectory.
func (i *Injector) Run(ctx context.Context, clock history.Clock, outputDirectory string) (err error) {
	i.clock = clock
	if i.writer, err = history.CreateWriter(outputDirectory, "faults"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, i.writer.Close()) }()
	defer i.background.Wait()
	for {
		plan := i.Schedule.DrawPlan()
		if wait.Sleep(ctx, plan.Gap) != nil || ctx.Err() != nil {
			return nil
		}
		if err := i.runPlan(ctx, plan); err != nil {
			return err
		}
		i.planCount.Add(1)
	}
}

func (i *Injector) runPlan(ctx context.Context, plan Plan) error {
	fault := history.Fault{Kind: plan.Kind, Target: plan.Target, Impaired: plan.Impaired, Isolated: plan.Isolated, IsVolumeFull: plan.IsVolumeFull}
	slog.Info("injecting fault", "kind", plan.Kind, "target", plan.Target)
	divergenceCount, err := i.countDivergences(ctx, plan.Witnesses)
	if err != nil {
		return err
	}
	fault.Start = i.clock.Now()
	err = i.runActions(ctx, plan.Inject)
	fault.Injected = i.clock.Now()
	if err == nil {
		err = i.runActions(ctx, plan.Hold)
	}
	fault.Healing = i.clock.Now()
	for _, action := range plan.Undo {
		err = errors.Join(err, i.runAction(ctx, action))
	}
	fault.End = i.clock.Now()
	if count, countErr := i.countDivergences(ctx, plan.Witnesses); countErr != nil || count > divergenceCount {
		err = errors.Join(err, cmp.Or(countErr, fmt.Errorf("a replica on %v had applied entries that were not committed: %s grew", plan.Witnesses, divergenceMetric)))
	}
	if err := errors.Join(err, i.writer.WriteFault(&fault)); err != nil {
		return fmt.Errorf("fault %s of %s: %w", plan.Kind, plan.Target, err)
	}
	return nil
}

func (i *Injector) countDivergences(ctx context.Context, nodes []string) (count float64, err error) {
	for _, node := range nodes {
		var counters bench.Counters
		if err := retryUntilRecovered(func() (err error) {
			counters, err = bench.ScrapeCounters(context.WithoutCancel(ctx), i.MetricsURLs[node])
			return err
		}); err != nil {
			return 0, fmt.Errorf("reading the metrics of %s: %w", node, err)
		}
		count += counters[divergenceMetric]
	}
	return count, nil
}

func (i *Injector) runActions(ctx context.Context, actions []Action) error {
	for _, action := range actions {
		if err := i.runAction(ctx, action); err != nil {
			return err
		}
	}
	return nil
}

// runAction runs action to completion. The end of ctx shortens only a Sleep and the writing of filler files.
func (i *Injector) runAction(ctx context.Context, action Action) error {
	switch action.Verb {
	case Sleep:
		_ = wait.Sleep(ctx, action.Duration)
		return nil
	case Delay:
		return i.runCommand(ctx, commandTimeout, "dev", "fault", "--dir", i.Directory, string(Delay), action.Target, action.Duration.String())
	case Handoff:
		return i.runCommand(ctx, commandTimeout, "owner", "move", "--config", i.AdminConfigPath, action.Path, action.Target)
	case TryHandoff:
		i.startCommand(ctx, "owner", "move", "--config", i.AdminConfigPath, action.Path, action.Target)
		return nil
	case TryDrain:
		i.startCommand(ctx, "node", "drain", "--config", i.AdminConfigPath, action.Target)
		return nil
	case Nest:
		return i.runPlan(ctx, *action.Plan)
	case Fill:
		i.filler.setFilled(true)
		return retryUntilRecovered(func() error { return fillVolume(ctx, i.FillerDirectory) })
	case WriteGarbage:
		return retryUntilRecovered(func() error {
			_, err := writeFillerFiles(ctx, i.FillerDirectory, garbageBytes)
			return err
		})
	case Free:
		defer i.filler.setFilled(false)
		return os.RemoveAll(i.FillerDirectory)
	case Corrupt:
		return corruptFiles(i.DataDirectories[action.Target], action.Path, action.Seed)
	case Compare:
		// The command fails if it finds the damage. WaitHealthy fails if that is not repaired.
		slog.Debug("compared the replicas", "error", i.runCommand(ctx, commandTimeout, "node", "compare", "--config", i.AdminConfigPath))
		return nil
	case Drain:
		return i.runCommand(ctx, commandTimeout, "node", "drain", "--config", i.AdminConfigPath, action.Target)
	case Undrain:
		i.background.Wait() // A TryDrain that is still running could drain the node again.
		return i.runCommand(ctx, commandTimeout, "node", "resume", "--config", i.AdminConfigPath, action.Target)
	case WaitHealthy:
		return i.runCommand(ctx, commandTimeout, "status", "--config", i.AdminConfigPath, "--wait-healthy", healthTimeout.String())
	default:
		return i.runCommand(ctx, commandTimeout, "dev", "fault", "--dir", i.Directory, string(action.Verb), action.Target)
	}
}

// retryUntilRecovered repeats run while it fails, because an earlier fault may still impair its mount or node.
func retryUntilRecovered(run func() error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; {
		if err := run(); err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(time.Second)
	}
}

// startCommand runs a command that may fail, and does not wait for it.
func (i *Injector) startCommand(ctx context.Context, arguments ...string) {
	i.background.Go(func() {
		slog.Debug("tried a command", "arguments", arguments, "error", i.runCommand(ctx, tryTimeout, arguments...))
	})
}

func (i *Injector) runCommand(ctx context.Context, timeout time.Duration, arguments ...string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, i.Executable, arguments...)
	command.WaitDelay = time.Second
	// ErrWaitDelay means that the command succeeded, and that its output was not copied in time.
	if output, err := command.CombinedOutput(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return fmt.Errorf("kivo %q: %w: %s", arguments, err, bytes.TrimSpace(output))
	}
	return nil
}
