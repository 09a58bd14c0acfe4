package chunkserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/volume"
)

// replica is everything that lives as long as one open store.
type replica struct {
	*Server
	store     *chunkstore.Store
	startTime time.Time
	inFlight  inFlightChunks
	// Uploads that this node forwards wait for its peers' puts, so the two must not share a budget.
	uploadBudget, putBudget, readBudget byteBudget
	lossOnce                            sync.Once
	hasUnsyncedMetadata                 atomic.Bool
	isFullSweepRequested                atomic.Bool
	// healthDigest is at most maintenanceInterval old.
	healthDigest atomic.Uint64

	ctx    context.Context
	cancel context.CancelFunc
	// users counts the calls and goroutines that may touch store.
	users sync.WaitGroup

	state struct {
		sync.Mutex
		groups  []*groupState // Indexed by group ID.
		peers   map[volume.NodeID]*peer
		history sequenceHistory
		// mapVersion is the version of the cluster map that groups reflect.
		mapVersion uint64
		load       loadState
		// repairRate is a moving average, in bytes per second.
		repairRate    float64
		repairedBytes int64 // Since repairRate was updated.
		// hasLocalGarbage is what Config.HasPendingGarbage returned at localGarbageTime.
		hasLocalGarbage  bool
		localGarbageTime time.Time
		// lastGarbageTime is when this node or a peer last had pending garbage.
		lastGarbageTime time.Time
		// progressSignal is closed and replaced after each page of changes.
		progressSignal chan struct{}
	}
}

func startReplica(server *Server, store *chunkstore.Store) (*replica, error) {
	metadata, err := store.ListMetadata()
	if err != nil {
		return nil, err
	}
	replica := &replica{
		Server:       server,
		store:        store,
		startTime:    time.Now(),
		uploadBudget: newByteBudget(),
		putBudget:    newByteBudget(),
		readBudget:   newByteBudget(),
	}
	replica.ctx, replica.cancel = context.WithCancel(context.Background())
	replica.state.peers = map[volume.NodeID]*peer{}
	replica.state.load.share = 1
	replica.state.progressSignal = make(chan struct{})
	replica.state.groups = loadGroups(metadata, len(server.config.ClusterMap.Get().PlacementGroups))
	replica.adoptTopology()
	for _, run := range []func(){
		replica.followTopology, replica.runMaintenance, replica.runTrimming, replica.runSweep, replica.runDamageRepair,
		func() { replica.runScrub(metadata[scrubPositionKey]) },
	} {
		replica.users.Go(run)
	}
	return replica, nil
}

func (replica *replica) followTopology() {
	for {
		linksChanged := replica.config.Links.Watch()
		_, mapChanged := replica.config.ClusterMap.Watch()
		replica.adoptTopology()
		select {
		case <-linksChanged:
		case <-mapChanged:
		case <-replica.ctx.Done():
			return
		}
	}
}

// adoptTopology applies the current cluster map and links.
func (replica *replica) adoptTopology() {
	replica.state.Lock()
	defer replica.state.Unlock()
	clusterMap := replica.config.ClusterMap.Get()
	replica.adoptPeersLocked(clusterMap)
	for index, group := range replica.state.groups {
		replica.adoptPlacementLocked(group, chunk.ParsePlacement(clusterMap.PlacementGroups[index]))
	}
	replica.state.mapVersion = clusterMap.Version
}

// getGroupLocked returns ErrInvalid if there is no such group.
func (replica *replica) getGroupLocked(id chunk.GroupID) (*groupState, error) {
	if int(id) >= len(replica.state.groups) {
		return nil, fmt.Errorf("%w: placement group is %d, expected less than %d", chunk.ErrInvalid, id, len(replica.state.groups))
	}
	return replica.state.groups[id], nil
}

// getReadiness returns the node's current readiness in a group.
func (replica *replica) getReadiness(id chunk.GroupID) (groupReadiness, error) {
	replica.state.Lock()
	defer replica.state.Unlock()
	group, err := replica.getGroupLocked(id)
	if err != nil {
		return groupReadiness{}, err
	}
	return group.groupReadiness, nil
}

// logFailure logs the failure of background work, unless the replica is stopping.
func (replica *replica) logFailure(task string, err error) {
	if err != nil && replica.ctx.Err() == nil {
		replica.config.Logger.Warn("chunk task failed", "task", task, "error", err)
	}
}

// waitForSignal waits for signal or timeout, and reports false if ctx ends first.
func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-signal:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
