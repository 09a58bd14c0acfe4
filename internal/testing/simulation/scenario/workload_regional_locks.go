package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/volume"
)

// regionalLockPeriod is the lifetime of a region's lock file. Another region's lock keeps a file from being delegated for the rest of a run.
const regionalLockPeriod = 8 * time.Second

// newRegionalLockWorkload is newLockWorkload with one lock file and one log per region and period, all in one directory.
// An actor seldom uses another region's, so that single files are delegated and then contended.
func newRegionalLockWorkload(_ context.Context, run *scenario, _ *client.Client, prefix string) (*workload, error) {
	pathPrefix, kind := run.pickPath(prefix+"regional-"), pickRandom(run.random, client.LockKindFlock, client.LockKindRecord)
	getLog := func(regionIndex, age int) logFile {
		index := max(0, int(virtual.GetElapsed()/regionalLockPeriod)-age)*volume.RegionCount + regionIndex
		return logFile{path: fmt.Sprint(pathPrefix, index), index: index, isCreatedByOpen: true}
	}
	created := &workload{name: prefix + "regional-lock", checkHistory: checkLogs, isBuffered: true}
	created.read = func(ctx context.Context, caller *actor) error {
		return getLog(rand.IntN(volume.RegionCount), rand.IntN(2)).read(ctx, caller)
	}
	created.change = func(ctx context.Context, caller *actor) error {
		regionIndex := slices.Index(netsim.Regions(), run.network.hosts[virtual.GetProcess().Name].region)
		if rand.IntN(8) == 0 {
			regionIndex = rand.IntN(volume.RegionCount)
		}
		log := getLog(regionIndex, 0)
		// A client keeps a logged lock for 1 s, and only a second logged request starts a delegation.
		defer time.Sleep(pickRandom(virtual.GetRandom(), 0, 1300*time.Millisecond))
		return log.appendUnderLock(ctx, caller, log.path+".lock", kind)
	}
	return created, nil
}
