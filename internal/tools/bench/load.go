package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// drainTimeout is how long after the end of the run a request that was due may still start.
const drainTimeout = 10 * time.Second

// window is the time in which a process issues requests.
type window struct {
	// RunStart is the start of the warm-up, from which due times are counted.
	RunStart time.Time
	End      time.Time
}

// loadClient issues one share of a region's requests.
type loadClient struct {
	config   *Config
	name     string
	target   Target
	volume   fileSystem
	reporter *reporter
	images   *imageList
	// ownDirectory is written by this client alone.
	ownDirectory    string
	saveDirectories []string
	seen            seenNames
	deployer        deployer
	idleFiles       chan *openFile
	spool           spool
	lastListing     keptListing
	lockedFiles     []file

	window window
}

func newLoadClient(ctx context.Context, config *Config, name string, target Target, reporter *reporter, images *imageList) (*loadClient, error) {
	volume, err := connect(ctx, target, name)
	if err != nil {
		return nil, err
	}
	client := &loadClient{
		config: config, name: name, target: target, volume: volume, reporter: reporter, images: images,
		ownDirectory: getOwnDirectory(target.Region, name),
		idleFiles:    make(chan *openFile, config.Concurrency),
		spool:        spool(xxh3.HashString(name) % uint64(config.SpoolCount)),
	}
	client.saveDirectories = listSaveDirectories(config, client.ownDirectory)
	if err = createDirectories(volume, config.getRoot(), client.saveDirectories); err == nil {
		err = errors.Join(client.fillCache(), client.acquireHeldLocks())
	}
	if err != nil {
		return nil, errors.Join(err, volume.Close())
	}
	return client, nil
}

func getOwnDirectory(region, clientName string) string {
	return path.Join(region, "clients", clientName)
}

func (c *Config) getRoot() string { return path.Join("bench", c.RunID) }

func (c *loadClient) getPath(name string) string { return "bench/" + c.config.RunID + "/" + name }

// offerLoad issues requests, waits for them, and keeps the client's locks until stopped is closed.
func (c *loadClient) offerLoad(ctx context.Context, window window, threads *threadPolicy, stopped <-chan struct{}) error {
	c.window = window
	var pools errgroup.Group
	start := slices.MaxFunc([]time.Time{window.RunStart, time.Now()}, time.Time.Compare)
	startPool := func(maxWorkerCount int, isSpoolPool bool) {
		pool := &workerPool{
			maxWorkerCount: maxWorkerCount, drawArrival: c.newArrivalSource(start, isSpoolPool),
			newTimer: func() (arrivalTimer, error) { return threads.newTimer(ctx) },
		}
		pools.Go(func() error { return pool.run(ctx) })
	}
	if startPool(c.config.Concurrency, false); c.config.SpoolConcurrency > 0 {
		startPool(c.config.SpoolConcurrency, true)
	}
	err := pools.Wait()
	<-stopped
	c.releaseHeldLocks()
	return errors.Join(err, c.closeIdleFiles(), c.volume.Close())
}

// newArrivalSource returns a function that draws one pool's requests at their arrival times after start, and nil once the window has ended.
// The sources of both pools draw the same sequence, so the requests do not depend on Config.SpoolConcurrency.
func (c *loadClient) newArrivalSource(start time.Time, isSpoolPool bool) func() *request {
	window := c.window
	random := rand.New(rand.NewPCG(c.config.Seed, xxh3.HashString(c.name)))
	rate := c.config.Rate / float64(c.config.ClientCount)
	regions := c.config.Network.listRegions()
	if c.config.Rotation > 0 {
		rate *= float64(len(regions))
	}
	due, mix := start, workloads[c.config.Workload]
	drawInterval := random.ExpFloat64
	if mix.isPaced {
		// The variation keeps the regions from staying in phase.
		drawInterval = func() float64 { return 0.75 + random.Float64()/2 }
	}
	sequence := -1
	return func() *request {
		for {
			sequence++
			currentRate := rate * c.config.getRateFactor(due.Sub(window.RunStart))
			if due = due.Add(time.Duration(drawInterval() / currentRate * float64(time.Second))); !due.Before(window.End) {
				return nil
			}
			if c.config.Rotation > 0 && regions[int(due.Sub(window.RunStart)/c.config.Rotation)%len(regions)] != c.target.Region {
				continue
			}
			seeds := [2]uint64{random.Uint64(), random.Uint64()}
			if run, usesSpool := mix.chooseRequest(random); isSpoolPool == (usesSpool && c.config.SpoolConcurrency > 0) {
				return &request{
					loadClient: c, run: run, due: due, sequence: sequence, id: c.name + "-" + strconv.Itoa(sequence),
					random: rand.New(rand.NewPCG(seeds[0], seeds[1])),
				}
			}
		}
	}
}

// request is one arrival. It runs one or more operations in series.
type request struct {
	*loadClient
	run func(*request)
	// pool is set once a worker has taken the request.
	pool *workerPool
	id   string
	// sequence counts the arrivals of the client.
	sequence int
	random   *rand.Rand
	// due is when the next operation should start: at the arrival, and then when the previous one ends.
	due time.Time
	// isMissed is set if the request never started. Its operations are recorded with the time that they had waited by then, and do not run.
	isMissed bool
}

// runLater starts a further request after delay, unless the run ends before then.
func (r *request) runLater(delay time.Duration, run func(*request)) {
	later := *r
	if later.due, later.run = r.due.Add(delay), run; later.due.Before(r.window.End) {
		r.pool.addFollowUp(&later)
	}
}

// measure runs one operation, reports its latency from when it was due, and returns whether it succeeded.
func (r *request) measure(kind operation, byteCount int64, run func() error) bool {
	if r.isMissed {
		r.reporter.addSample(sample{Operation: kind, Due: r.due.Sub(r.window.RunStart), Latency: time.Since(r.due), ByteCount: byteCount})
		return false
	}
	return r.report(kind, byteCount, run())
}

// report records an operation that has just ended with err, and returns whether it succeeded.
func (r *request) report(kind operation, byteCount int64, err error) bool {
	end := time.Now()
	if err != nil {
		r.reporter.addFailure(fmt.Errorf("%s by %s: %w", kind, r.name, err))
		kind, byteCount = failedOperation, 0
	}
	r.reporter.addSample(sample{Operation: kind, Due: r.due.Sub(r.window.RunStart), Latency: end.Sub(r.due), ByteCount: byteCount})
	r.due = end
	return err == nil
}
