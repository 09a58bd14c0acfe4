package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

const (
	// killShare of the departures of client processes are by SIGKILL.
	killShare = 0.1
	// exitTimeout is the time after the end of the run at which a client process counts as hung.
	exitTimeout = drainTimeout + time.Minute
)

type coordinator struct {
	config *Config
	// command starts a process that calls RunClientProcess.
	command []string

	connected sync.WaitGroup
	started   chan struct{}
	window    window // valid once started is closed

	mutex    sync.Mutex
	result   *Result
	receipts []receipt
}

// Run performs this host's part of a run. command starts a process that calls RunClientProcess.
func Run(ctx context.Context, config *Config, command []string) (*Result, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if err := prepareVolume(ctx, config); err != nil {
		return nil, fmt.Errorf("creating the directories of the run: %w", err)
	}
	c := &coordinator{config: config, command: command, started: make(chan struct{}), result: newResult(config)}
	group, running := errgroup.WithContext(ctx)
	for _, targets := range config.groupTargets() {
		for processIndex := range config.ProcessCount {
			assigned := assignment{Config: config, Name: fmt.Sprintf("%s-%s-%d", config.Host, targets[0].Region, processIndex)}
			for clientIndex := processIndex; clientIndex < config.ClientCount; clientIndex += config.ProcessCount {
				assigned.Targets = append(assigned.Targets, targets[clientIndex%len(targets)])
			}
			c.connected.Add(1)
			group.Go(func() error { return c.runSuccessiveProcesses(running, assigned) })
		}
	}
	c.connected.Wait()
	startErr := c.openWindow()
	var serverRates map[string]float64
	group.Go(func() (err error) {
		if startErr == nil {
			serverRates, err = measureServerRates(running, config.MetricsURLs, c.window.RunStart.Add(config.Warmup), c.window.End)
		}
		return errors.Join(startErr, err)
	})
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	c.result.ServerRates = serverRates
	slog.Info("reading back what was saved", "receipt_count", len(c.receipts))
	if err := auditReceipts(ctx, config, c.receipts, c.result); err != nil {
		return nil, err
	}
	return c.result, c.result.summarize()
}

func prepareVolume(ctx context.Context, config *Config) error {
	for _, targets := range config.groupTargets() {
		region := targets[0].Region
		volume, err := connect(ctx, targets[0], config.Host)
		if err != nil {
			return err
		}
		err = createDirectories(volume, config.getRoot(), []string{
			path.Join(region, "clients"), uploadDirectory, spoolTemporary, spoolQueue, spoolClaimed, path.Dir(sharedAppendFile),
		})
		if prepare := workloads[config.Workload].prepare; err == nil && prepare != nil {
			err = prepare(volume, config.getRoot(), region)
		}
		if err := errors.Join(err, volume.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (c *coordinator) openWindow() error {
	defer close(c.started)
	now := time.Now()
	start := now.Add(reportInterval)
	if !c.config.StartTime.IsZero() {
		start = now.Add(c.config.StartTime.Sub(now))
	}
	c.window = window{RunStart: start, End: start.Add(c.config.Warmup + c.config.Duration)}
	if lateness := now.Sub(start); lateness > c.config.Warmup {
		return fmt.Errorf("the clients were ready %v after the start time, and the warm-up is only %v", lateness, c.config.Warmup)
	}
	slog.Info("starting the load", "warmup", c.config.Warmup, "duration", c.config.Duration, "directory", c.config.getRoot())
	return nil
}

// runSuccessiveProcesses keeps one process running for the clients of assigned.
func (c *coordinator) runSuccessiveProcesses(ctx context.Context, assigned assignment) error {
	random := rand.New(rand.NewPCG(c.config.Seed, xxh3.HashString(assigned.Name)))
	reportConnected := sync.OnceFunc(c.connected.Done)
	defer reportConnected()
	var readers errgroup.Group
	for generation, name := 0, assigned.Name; ; generation++ {
		assigned.Name = fmt.Sprintf("%s-%d", name, generation)
		process, err := startClientProcess(c.command, assigned)
		if err != nil {
			return errors.Join(err, readers.Wait())
		}
		reportConnected()
		<-c.started
		readers.Go(func() error {
			return process.readBatches(c.window, func(received batch) { c.addBatch(assigned.Targets[0].Region, received) })
		})

		departure := time.Now().Add(time.Duration(random.ExpFloat64() * float64(c.config.Lifetime)))
		if c.config.Lifetime == 0 || departure.After(c.window.End) {
			defer context.AfterFunc(ctx, process.stop)()
			return readers.Wait()
		}
		isOnTime := sleepUntil(ctx, departure)
		isKilled := isOnTime && random.Float64() < killShare
		if isKilled {
			process.kill(nil)
		}
		process.stop()
		if !isOnTime {
			return readers.Wait()
		}
		c.countDeparture(isKilled)
	}
}

func (c *coordinator) addBatch(region string, received batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.receipts = append(c.receipts, received.Receipts...)
	c.result.addBatch(c.config, region, received)
}

func (c *coordinator) countDeparture(isKilled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.result.DepartureCount++
	if isKilled {
		c.result.KillCount++
	}
}

type clientProcess struct {
	name    string
	command *exec.Cmd
	input   io.Closer
	encoder *gob.Encoder
	decoder *gob.Decoder
	// killed ends when kill is called. Its cause is context.Canceled unless the kill was a failure.
	killed context.Context
	kill   context.CancelCauseFunc
}

// startClientProcess returns when the process has connected its clients.
func startClientProcess(command []string, assigned assignment) (*clientProcess, error) {
	process := &clientProcess{name: assigned.Name}
	process.killed, process.kill = context.WithCancelCause(context.Background())
	process.command = exec.CommandContext(process.killed, command[0], command[1:]...)
	process.command.Stderr, process.command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := process.command.StdinPipe()
	output, outputErr := process.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := process.command.Start(); err != nil {
		return nil, err
	}
	process.input, process.encoder, process.decoder = input, gob.NewEncoder(input), gob.NewDecoder(output)
	if err := errors.Join(process.encoder.Encode(assigned), process.decoder.Decode(&batch{})); err != nil {
		process.stop()
		return nil, fmt.Errorf("client process %s did not connect: %w", assigned.Name, errors.Join(process.command.Wait(), err))
	}
	return process, nil
}

// stop makes the process finish its requests and exit.
func (p *clientProcess) stop() { _ = p.input.Close() }

// readBatches starts the load and returns when the process has exited.
func (p *clientProcess) readBatches(period window, handle func(batch)) error {
	watchdog := time.AfterFunc(time.Until(period.End)+exitTimeout, func() {
		p.kill(fmt.Errorf("client process %s had requests in progress %v after the end of the run", p.name, exitTimeout))
	})
	defer watchdog.Stop()
	for err := p.encoder.Encode(period); err == nil; {
		var received batch
		if err = p.decoder.Decode(&received); err == nil {
			handle(received)
		}
	}
	err := p.command.Wait()
	if cause := context.Cause(p.killed); errors.Is(cause, context.Canceled) {
		return nil
	} else if cause != nil || err == nil {
		return cause
	}
	return fmt.Errorf("client process %s: %w", p.name, err)
}
