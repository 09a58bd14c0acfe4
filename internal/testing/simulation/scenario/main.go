// Command scenario runs one seed: three nodes and their clients, a workload, faults, and the checks of the promises.
//
// It works only when package rewrite has built it. One task then runs at a time, and loses control only where it
// blocks or calls the product, so this package needs no mutexes.
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/testing/simulation"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// faultDuration is the time in which faults start.
	faultDuration = 16 * time.Second
	// runTimeout ends a run whose main task is stuck. Each phase has a shorter timeout of its own.
	runTimeout = 10 * time.Minute
	// heapLimit is the size, in bytes, below which no garbage is collected.
	heapLimit = 256 << 20
)

// scenario is the state of one run.
type scenario struct {
	// wipedNode is nil unless a fault has emptied the disk of a node.
	wipedNode *nodeMachine

	// directory holds the configuration files.
	directory string
	// random decides the settings and the faults. It is apart from the scheduler's generator, so that they survive changes of the product.
	random   *rand.Rand
	isTraced bool
	outcome  simulation.Outcome

	// supportedVersion is what a node that starts now reports as the latest of its build.
	supportedVersion volume.ClusterVersion

	retentionMode volume.RetentionMode
	network       *network
	nodes         []*nodeMachine
	clients       []*clientMachine
	admin         *adminMachine
	registries    []counterRegistry
	directories   []directory
	workloads     []*workload
	stalls        stallSettings
	// isCutSkewed is set while the commands of a snapshot's cut reach the shards at different times.
	isCutSkewed bool
	// onLockedAppend, if set, is called when a client has buffered an append under a lock.
	onLockedAppend func(holder *host)
	// onUpload, if set, is called when a client is about to create the file of an upload.
	onUpload func(uploader *host)
	// onChangeStart, if set, is called when a change is added to a history.
	onChangeStart func(change *operation)
	// workloadFaults are injected beside the kinds that the seed picks.
	workloadFaults []faultKind
	// mayFail is set by the first fault. Until then, no call may return EIO.
	mayFail bool
}

func main() {
	seed := flag.Uint64("seed", 0, "seed of the run")
	directory := flag.String("directory", "", "directory of the configuration files")
	isProvisioning := flag.Bool("provision", false, "write the configuration files instead of running a seed")
	isTraced := flag.Bool("trace", false, "print the faults, operations and logs to standard error")
	flag.Parse()
	if !time.Now().Equal(virtual.Now()) {
		log.Fatal("the program runs on the real clock: build it with package rewrite")
	}
	if *isProvisioning {
		if err := provisionCluster(*directory); err != nil {
			log.Fatal(err)
		}
		return
	}
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(heapLimit)
	run := &scenario{
		directory: *directory, random: rand.New(rand.NewPCG(*seed, 1)), isTraced: *isTraced, outcome: simulation.Outcome{Counts: map[string]int{}},
	}
	if run.supportedVersion = volume.LatestClusterVersion; *seed%upgradePeriod == 1 {
		run.supportedVersion = volume.PreviousClusterVersion
	}
	slog.SetDefault(run.newLogger())
	if err := virtual.Run(*seed, runTimeout, func() { run.runPhases(*seed) }); err != nil {
		run.reportViolation("%v", err)
	}
	for _, checked := range run.workloads {
		if err := checked.checkHistory(checked.history); err != nil {
			run.reportViolation("%s: %v", checked.name, err)
		}
	}
	run.addCounters()
	run.outcome.TraceHash, run.outcome.VirtualTime = virtual.GetTraceHash(), virtual.GetElapsed()
	if err := json.NewEncoder(os.Stdout).Encode(run.outcome); err != nil {
		log.Fatal(err)
	}
}

func (run *scenario) runPhases(seed uint64) {
	run.startCluster()
	if err := run.createWorkloads(); err != nil {
		run.reportViolation("create the workloads: %v", err)
		return
	}
	if run.supportedVersion < volume.LatestClusterVersion {
		if err := run.startUpgrade(); err != nil {
			run.reportViolation("restart the nodes with the latest version: %v", err)
			return
		}
	}
	for _, machine := range run.clients {
		run.startActors(machine)
	}
	snapshots := run.startSnapshots(seed)
	tenants, err := run.startTenants(seed)
	if err != nil {
		run.reportViolation("create the tenant's tree: %v", err)
		return
	}
	watches, err := run.startWatches(seed)
	if err != nil {
		run.reportViolation("start the watcher: %v", err)
		return
	}
	var lateChange sync.WaitGroup
	if seed%lateChangePeriod == 0 {
		lateChange.Go(func() { run.deliverFailedChange(seed) })
	}
	run.injectFaults()
	lateChange.Wait()
	run.trace("all faults have ended")
	run.admin.process.Go(run.trustUnconfirmableDisks)
	snapshots.stopTasks()
	tenants.stopTasks()
	watches.stopTasks()
	err = cmp.Or(run.checkProgress(), run.admin.checkCluster(), run.admin.checkVersion(volume.LatestClusterVersion), tenants.checkTenant(), watches.checkWatcher())
	if err == nil {
		err = snapshots.checkSnapshots()
	}
	if err != nil {
		run.reportViolation("after the faults: %v", err)
	}
}

func (run *scenario) reportViolation(format string, arguments ...any) {
	violation := fmt.Sprintf(format, arguments...)
	run.trace("VIOLATION: %s", violation)
	run.outcome.Violations = append(run.outcome.Violations, violation)
}

// pickRandom returns one of choices.
func pickRandom[Choice any](random *rand.Rand, choices ...Choice) Choice {
	return choices[random.IntN(len(choices))]
}

// pickDuration returns a duration from minimum up to maximum.
func pickDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}
