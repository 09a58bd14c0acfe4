package chunkserver

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/process/wait"
)

const maintenanceInterval = 250 * time.Millisecond

// replica assembles the jobs that live as long as one open store.
type replica struct {
	*openStore
	view      *clusterView
	garbage   *garbageTracker
	reporter  *reporter
	transfers *transferHandler
	changes   *changeServer
	repairer  *repairer
}

func startReplica(server *Server, store *chunkstore.Store) (*replica, error) {
	metadata, err := store.ListMetadata()
	if err != nil {
		return nil, err
	}
	open := &openStore{Server: server, store: store, startTime: time.Now()}
	open.ctx, open.cancel = context.WithCancel(context.Background())
	garbage := &garbageTracker{openStore: open}
	view := newClusterView(open, garbage, metadata)
	reporter := &reporter{openStore: open, view: view, load: loadState{share: 1}}
	repairer := &repairer{openStore: open, view: view}
	trimmer := &trimmer{openStore: open, view: view}
	sweeper := &sweeper{openStore: open, history: &trimmer.history}
	follower := &changeFollower{openStore: open, view: view, garbage: garbage, repairer: repairer, sweeper: sweeper}
	replica := &replica{
		openStore: open, view: view, garbage: garbage, reporter: reporter, repairer: repairer,
		transfers: newTransferHandler(view, garbage, reporter),
		changes:   &changeServer{openStore: open, view: view, garbage: garbage, reporter: reporter},
	}
	view.peers.jobs = []func(*peer){follower.runHandshakes, follower.runPulls, reporter.runReports}
	view.adoptTopology()
	for _, run := range []func(){
		view.followTopology, replica.runMaintenance, trimmer.runTrimming, sweeper.runSweep, repairer.runDamageRepair,
		func() { repairer.runScrub(metadata[scrubPositionKey]) },
	} {
		open.users.Go(run)
	}
	return replica, nil
}

func (replica *replica) runMaintenance() {
	for wasFull, wasHung := false, false; wait.Sleep(replica.ctx, maintenanceInterval) == nil; {
		wasHung = replica.logHang(wasHung)
		wasFull = replica.logFullness(wasFull)
		replica.view.maintain()
		replica.reporter.measureLoad()
		replica.reporter.getHealth() // Updates the digest.
		replica.repairer.rate.update(maintenanceInterval)
		if replica.hasUnsyncedMetadata.Swap(false) {
			replica.logFailure("sync metadata", replica.store.Sync())
		}
	}
}
