package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/verify/history"
	"github.com/kivane/kivo/internal/wait"
)

const (
	commandTimeout    = 2 * time.Minute
	tryHandoffTimeout = 10 * time.Second
	healthTimeout     = 100 * time.Second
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

	handoffs sync.WaitGroup
}

// Run injects plans until ctx ends or an action fails, and leaves no fault in
// effect. It records the faults in outputDirectory.
func (i *Injector) Run(ctx context.Context, clock history.Clock, outputDirectory string) (err error) {
	writer, err := history.CreateWriter(outputDirectory, "faults")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	defer i.handoffs.Wait()
	for {
		plan := i.Schedule.DrawPlan()
		if wait.Sleep(ctx, plan.Gap) != nil || ctx.Err() != nil {
			return nil
		}
		fault, err := i.runPlan(ctx, clock, plan)
		if err := errors.Join(err, writer.WriteFault(fault)); err != nil {
			return fmt.Errorf("fault %s of %s: %w", plan.Kind, plan.Target, err)
		}
	}
}

func (i *Injector) runPlan(ctx context.Context, clock history.Clock, plan Plan) (*history.Fault, error) {
	fault := history.Fault{Kind: plan.Kind, Target: plan.Target, Impaired: plan.Impaired, Isolated: plan.Isolated}
	slog.Info("injecting fault", "kind", plan.Kind, "target", plan.Target)
	fault.Start = clock.Now()
	err := i.runActions(ctx, plan.Inject)
	fault.Injected = clock.Now()
	if err == nil {
		err = i.runActions(ctx, plan.Hold)
	}
	fault.Healing = clock.Now()
	for _, action := range plan.Undo {
		err = errors.Join(err, i.runAction(ctx, action))
	}
	fault.End = clock.Now()
	return &fault, err
}

func (i *Injector) runActions(ctx context.Context, actions []Action) error {
	for _, action := range actions {
		if err := i.runAction(ctx, action); err != nil {
			return err
		}
	}
	return nil
}

// runAction runs action to completion. The end of ctx shortens only a Sleep.
func (i *Injector) runAction(ctx context.Context, action Action) error {
	switch action.Verb {
	case Sleep:
		_ = wait.Sleep(ctx, action.Duration)
		return nil
	case Handoff:
		return i.runCommand(ctx, commandTimeout, "owner", "move", "--config", i.AdminConfigPath, action.Path, action.Target)
	case TryHandoff:
		i.handoffs.Go(func() {
			err := i.runCommand(ctx, tryHandoffTimeout, "owner", "move", "--config", i.AdminConfigPath, action.Path, action.Target)
			slog.Debug("tried a handoff", "path", action.Path, "region", action.Target, "error", err)
		})
		return nil
	case Corrupt:
		return corruptFiles(i.DataDirectories[action.Target], action.Path, action.Seed)
	case Compare:
		// The command fails if it finds the damage. WaitHealthy fails if that is not repaired.
		slog.Debug("compared the replicas", "error", i.runCommand(ctx, commandTimeout, "node", "compare", "--config", i.AdminConfigPath))
		return nil
	case Drain:
		return i.runCommand(ctx, commandTimeout, "node", "drain", "--config", i.AdminConfigPath, action.Target)
	case Undrain:
		return i.runCommand(ctx, commandTimeout, "node", "resume", "--config", i.AdminConfigPath, action.Target)
	case WaitHealthy:
		return i.runCommand(ctx, commandTimeout, "status", "--config", i.AdminConfigPath, "--wait-healthy", healthTimeout.String())
	default:
		return i.runCommand(ctx, commandTimeout, "dev", "fault", "--dir", i.Directory, string(action.Verb), action.Target)
	}
}

func (i *Injector) runCommand(ctx context.Context, timeout time.Duration, arguments ...string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, i.Executable, arguments...)
	command.WaitDelay = time.Second
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("kivo %q: %w: %s", arguments, err, bytes.TrimSpace(output))
	}
	return nil
}
