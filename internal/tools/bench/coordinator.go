package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

const (
	// killShare of the departures of client processes are by SIGKILL.
	killShare = 0.1
	// joinRetryDelay follows a failed start of a process that replaces another.
	joinRetryDelay = time.Second
	// metricsLabel replaces the region in failures to read the metrics of a node.
	metricsLabel = "metrics"
	// imageReaderCount other processes of the region are notified of each new image.
	imageReaderCount = 3
)

type coordinator struct {
	config *Config
	// command starts a process that calls RunClientProcess.
	command []string
	mounter *mounter

	connected sync.WaitGroup
	started   chan struct{}
	window    window // valid once started is closed

	mu       sync.Mutex
	result   *Result
	receipts []receipt
}

// processSlot is filled by one client process after another.
type processSlot struct {
	assignment
	// peers holds the slots of the same region, this one included.
	peers []*processSlot
	// observer belongs to none of the clients.
	observer fileSystem
	// unannouncedImages is guarded by coordinator.mu.
	unannouncedImages []string
}

func (s *processSlot) getRegion() string { return s.Targets[0].Region }

// Run performs this host's part of a run. command starts a process that calls RunClientProcess.
// Once the load has started it returns a result, also under overload and when ctx ends; the result counts what failed.
func Run(ctx context.Context, config *Config, command []string) (*Result, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	mounter, err := newMounter(config)
	if err != nil {
		return nil, err
	}
	defer mounter.portHolder.Close()
	c := &coordinator{config: config, command: command, mounter: mounter, started: make(chan struct{}), result: newResult(config)}
	var slots []*processSlot
	var observers []fileSystem
	for _, targets := range config.groupTargets() {
		observer, err := connect(ctx, targets[len(targets)-1], config.Host)
		if err != nil {
			return nil, err
		}
		defer observer.Close()
		if err := loadPopulations(observer, config); err != nil {
			return nil, err
		}
		if err := prepareRegion(observer, config, targets[0].Region); err != nil {
			return nil, fmt.Errorf("creating the directories of the run: %w", err)
		}
		slots, observers = append(slots, createSlots(config, targets, observer)...), append(observers, observer)
	}
	if err := c.runLoad(ctx, slots); err != nil {
		return nil, err
	}
	slog.Info("reading back what was saved", "receipt_count", len(c.receipts))
	auditReceipts(ctx, config, observers, c.receipts, c.result)
	return c.result, c.result.summarize()
}

func prepareRegion(volume fileSystem, config *Config, region string) error {
	err := createDirectories(volume, config.getRoot(),
		append(listSpoolDirectories(config), path.Join(region, "clients"), path.Dir(sharedAppendFile)))
	if prepare := workloads[config.Workload].prepare; err == nil && prepare != nil {
		err = prepare(volume, config.getRoot(), region)
	}
	if err != nil {
		return err
	}
	return prepareLibrary(volume, config)
}

func createSlots(config *Config, targets []Target, observer fileSystem) []*processSlot {
	slots := make([]*processSlot, config.ProcessCount)
	for index := range slots {
		slot := &processSlot{peers: slots, observer: observer}
		slot.assignment = assignment{Config: config, Name: fmt.Sprintf("%s-%s-%d", config.Host, targets[0].Region, index)}
		for clientIndex := index; clientIndex < config.ClientCount; clientIndex += config.ProcessCount {
			slot.Targets = append(slot.Targets, targets[clientIndex%len(targets)])
		}
		slots[index] = slot
	}
	return slots
}

// runLoad returns when all processes have exited. It fails only if the load could not start.
func (c *coordinator) runLoad(ctx context.Context, slots []*processSlot) error {
	group, running := errgroup.WithContext(ctx)
	c.connected.Add(len(slots))
	for _, slot := range slots {
		group.Go(func() error { return c.runSuccessiveProcesses(running, slot) })
	}
	c.connected.Wait()
	startErr := c.openWindow(running)
	group.Go(func() error { return startErr })
	for _, url := range c.config.MetricsURLs {
		group.Go(func() error {
			growth, err := MeasureNodeCounters(running, url, c.window.RunStart.Add(c.config.Warmup), c.window.End)
			c.updateResult(func(result *Result) { result.NodeCounters.add(growth) })
			c.addFailure(metricsLabel, err)
			return nil
		})
	}
	return group.Wait()
}

func (c *coordinator) openWindow(ctx context.Context) error {
	defer close(c.started)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	slog.Info("the clients are ready")
	start := time.Now().Add(reportInterval)
	if c.config.GetStartTime != nil {
		var err error
		if start, err = c.config.GetStartTime(); err != nil {
			return err
		}
	}
	now := time.Now()
	start = now.Add(start.Sub(now)) // This adds a monotonic reading.
	c.window = window{RunStart: start, End: start.Add(c.config.Warmup + c.config.Duration)}
	if lateness := now.Sub(start); lateness > c.config.Warmup {
		return fmt.Errorf("the clients were ready %v after the start time, and the warm-up is only %v", lateness, c.config.Warmup)
	}
	slog.Info("starting the load", "warmup", c.config.Warmup, "duration", c.config.Duration, "directory", c.config.getRoot())
	return nil
}

// runSuccessiveProcesses keeps one process running in slot. It fails only if the first one does not start.
func (c *coordinator) runSuccessiveProcesses(ctx context.Context, slot *processSlot) error {
	random := rand.New(rand.NewPCG(c.config.Seed, xxh3.HashString(slot.Name)))
	var readers sync.WaitGroup
	defer readers.Wait()
	for generation := 0; generation == 0 || (ctx.Err() == nil && time.Now().Before(c.window.End)); generation++ {
		assigned := slot.assignment
		assigned.Name = fmt.Sprintf("%s-%d", slot.Name, generation)
		process, mount, err := c.startProcess(ctx, assigned)
		if generation == 0 {
			if c.connected.Done(); err != nil {
				return err
			}
			<-c.started
		} else if err != nil {
			c.addFailure(slot.getRegion(), err)
			sleepUntil(ctx, time.Now().Add(joinRetryDelay))
			continue
		}
		process.startLoad(c.window)
		readers.Go(func() {
			c.addFailure(slot.getRegion(), process.readBatches(c.window, func(received batch) announcement { return c.addBatch(slot, received) }))
			c.addFailure(slot.getRegion(), c.removeMount(ctx, mount))
		})

		departure := time.Now().Add(time.Duration(random.ExpFloat64() * float64(c.config.Lifetime)))
		isLast := c.config.Lifetime == 0 || departure.After(c.window.End)
		if isLast {
			departure = c.window.End
		}
		c.excludeWarmupSaves(ctx, mount, departure)
		if sleepUntil(ctx, departure) {
			c.addFailure(slot.getRegion(), checkHeldLocks(slot.observer, assigned))
		}
		if !isLast && ctx.Err() == nil {
			isKilled := random.Float64() < killShare
			if isKilled {
				c.addFailure(slot.getRegion(), c.crashClient(ctx, process, mount))
			}
			c.updateResult(func(result *Result) { result.addDeparture(isKilled) })
		}
		if process.stop(); isLast {
			break
		}
	}
	return nil
}

// startProcess returns a nil mount unless the process has its own.
func (c *coordinator) startProcess(ctx context.Context, assigned assignment) (process *clientProcess, mount *mountProcess, err error) {
	if c.config.MountDirectory != "" {
		if mount, err = c.mounter.startMount(ctx, assigned.Targets[0], assigned.Name); err != nil {
			return nil, nil, err
		}
		assigned.Targets = slices.Repeat([]Target{{Region: assigned.Targets[0].Region, MountPath: mount.path}}, len(assigned.Targets))
	}
	if process, err = startClientProcess(ctx, c.command, assigned); err != nil {
		return nil, nil, errors.Join(err, c.removeMount(ctx, mount))
	}
	return process, mount, nil
}

// removeMount adds the counters of mount to the result, and unmounts it.
func (c *coordinator) removeMount(ctx context.Context, mount *mountProcess) error {
	if mount == nil {
		return nil
	}
	var err error
	if !mount.isKilled.Load() {
		err = c.addMountCounters(ctx, mount)
	}
	return errors.Join(err, mount.unmount())
}

// crashClient kills a client process together with its mount, as the loss of a container does. mount may be nil.
func (c *coordinator) crashClient(ctx context.Context, process *clientProcess, mount *mountProcess) error {
	if mount == nil {
		process.kill(nil)
		return nil
	}
	mount.isKilled.Store(true)
	err := c.addMountCounters(ctx, mount)
	process.kill(nil)
	// That signal is sent in the background, and the process must not live to report the mount's errors.
	_ = process.command.Process.Kill() // Fails only if the process has exited.
	return errors.Join(err, mount.kill())
}

func (c *coordinator) addMountCounters(ctx context.Context, mount *mountProcess) error {
	counters, err := mount.ScrapeCounters(context.WithoutCancel(ctx))
	c.updateResult(func(result *Result) {
		result.MountCounters.add(counters)
		result.MaxMountCounters.keepMaximum(counters)
	})
	return err
}

// excludeWarmupSaves waits until the warm-up or the mount's life ends, and subtracts its counters of saves from the result. mount may be nil.
func (c *coordinator) excludeWarmupSaves(ctx context.Context, mount *mountProcess, departure time.Time) {
	warmupEnd := c.window.RunStart.Add(c.config.Warmup)
	if mount == nil || !time.Now().Before(warmupEnd) {
		return
	}
	// The mounts are scraped at different times, so that this delays no measured request.
	scrapeTime := warmupEnd.Add(-rand.N(c.config.Warmup/4 + 1))
	if !sleepUntil(ctx, slices.MinFunc([]time.Time{scrapeTime, departure}, time.Time.Compare)) {
		return
	}
	counters, err := mount.ScrapeCounters(context.WithoutCancel(ctx))
	if err != nil {
		slog.Warn("the phases of a mount's saves include the warm-up", "mount", mount.path, "error", err)
	}
	c.updateResult(func(result *Result) {
		for name, value := range counters {
			if strings.HasPrefix(name, "kivo_client_save") {
				result.MountCounters[name] -= value
			}
		}
	})
}

func (c *coordinator) updateResult(change func(*Result)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(c.result)
}

// addFailure counts err, unless it is nil.
func (c *coordinator) addFailure(region string, err error) {
	if err != nil {
		c.updateResult(func(result *Result) { result.addFailure(region, newFailure(err)) })
	}
}

// addBatch returns the images that other processes have saved for this one to read.
func (c *coordinator) addBatch(slot *processSlot, received batch) (reply announcement) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.receipts = append(c.receipts, received.Receipts...)
	c.result.addBatch(c.config, slot.getRegion(), received)
	for _, image := range received.Images {
		first := xxh3.HashString(image)
		for offset := range uint64(min(imageReaderCount, len(slot.peers))) {
			reader := slot.peers[(first+offset)%uint64(len(slot.peers))]
			if reader != slot && len(reader.unannouncedImages) < recentImageCount {
				reader.unannouncedImages = append(reader.unannouncedImages, image)
			}
		}
	}
	reply.Images, slot.unannouncedImages = slot.unannouncedImages, nil
	return reply
}
