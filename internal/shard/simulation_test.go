package shard_test

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/shard/driver"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

const (
	east volume.Region = iota
	west
	europe
)

const (
	stepInterval = 5 * time.Millisecond
	// oneWayDelay is the delay of every link between two regions.
	oneWayDelay = 20 * time.Millisecond
	waitTimeout = 20 * time.Second
)

// simulation runs the three replicas of shard 0 on a simulated log, in virtual time.
// As with early commit, a follower applies an entry before the leader does.
type simulation struct {
	t       *testing.T
	nodes   [volume.RegionCount]*node
	clients []*modelClient
	// lastInode is the last inode number that a client has used.
	lastInode     uint64
	retentionMode volume.RetentionMode

	// mu guards what the replicas' goroutines reach: the fields below, the
	// faults of the nodes and the state of the clients. It is never held during a call of a replica.
	mu      sync.Mutex
	leader  volume.Region
	term    uint64
	log     []logRecord
	events  []event
	checker checker
}

type logRecord struct {
	raftgroup.Entry
	appendTime time.Time
}

type event struct {
	dueTime time.Time
	run     func()
}

// node is one region's replica and its raftgroup.Group.
type node struct {
	raftgroup.Group
	simulation   *simulation
	region       volume.Region
	replica      *driver.Driver
	store        *kv.Memory
	appliedIndex uint64
	// startIndex is the last index of the log when the replica started.
	startIndex uint64
	// isApplyPaused keeps the replica from learning of commits. isIsolated also drops all its messages.
	isApplyPaused, isIsolated bool
	// isSaturated makes the replica report no spare capacity. Virtual time would never make it busy.
	isSaturated bool
	// applyLag delays the entries that the replica applies.
	applyLag time.Duration
	// proposalDelay is added to the delay of the replica's next proposals.
	proposalDelay time.Duration
	// maxBatchCount, if not 0, limits the entries that the replica applies in one step.
	maxBatchCount int
	// extentDuration is the time that the replica takes to apply one extent, and idleTime when it is done with its last entry.
	extentDuration time.Duration
	idleTime       time.Time
}

type memoryBatch struct{ *kv.Memory }

func (memoryBatch) Commit() {}

func (batch memoryBatch) Defer() raftgroup.Checkpoint {
	return func(write func(kv.Writer)) { write(batch.Memory) }
}

// runSimulation calls test once every region holds its lease. East leads, and owns everything.
func runSimulation(t *testing.T, test func(t *testing.T, sim *simulation)) {
	t.Parallel()
	runSimulationAlone(t, test)
}

// runSimulationAlone is runSimulation for a test that changes the state of the process.
func runSimulationAlone(t *testing.T, test func(t *testing.T, sim *simulation)) {
	runSimulationInMode(t, volume.RetentionAuto, test)
}

func runSimulationInMode(t *testing.T, mode volume.RetentionMode, test func(t *testing.T, sim *simulation)) {
	synctest.Test(t, func(t *testing.T) {
		sim := &simulation{t: t, retentionMode: mode, term: 1, lastInode: 100, checker: checker{t: t, observations: map[volume.Key][]observation{}}}
		for region := range volume.AllRegions.All() {
			sim.nodes[region] = &node{simulation: sim, region: region, store: kv.NewMemory(), appliedIndex: 1}
			sim.nodes[region].startReplica()
		}
		t.Cleanup(func() {
			for _, member := range sim.nodes {
				member.replica.Close()
			}
			if t.Failed() && testing.Verbose() {
				sim.printLog()
			}
		})
		sim.advanceTime(time.Second)
		test(t, sim)
	})
}

func (member *node) startReplica() {
	sim := member.simulation
	member.startIndex = uint64(len(sim.log)) + 1
	member.replica = driver.New(member, shard.Environment{
		Region: member.region, Logger: slog.New(slog.DiscardHandler), Metrics: shard.NewMetrics(prometheus.NewRegistry()),
		GetNearestRegion: func(volume.Region) volume.Region { return east }, EntryVersion: volume.LatestClusterVersion,
		SendProgress: member.sendProgress, GetRoundTrips: getRoundTrips, RetentionMode: sim.retentionMode,
	}, driver.NewCacheBudget(0), func(err error) { sim.t.Error(err) })
	member.replica.Restore(member.store, member.appliedIndex)
	member.replica.OnRoleChange(member.GetRole())
}

func getRoundTrips() volume.RoundTrips {
	const roundTrip = 2 * oneWayDelay
	return volume.RoundTrips{{0, roundTrip, roundTrip}, {roundTrip, 0, roundTrip}, {roundTrip, roundTrip, 0}}
}

func (member *node) ID() raftgroup.GroupID { return 0 }

func (member *node) GetRole() raftgroup.Role {
	sim := member.simulation
	sim.mu.Lock()
	defer sim.mu.Unlock()
	return raftgroup.Role{
		Term: sim.term, Leader: volume.NodeID(sim.leader) + 1, LeaderRegion: sim.leader, IsLeader: sim.leader == member.region, IsAssigned: true,
	}
}

func (member *node) Propose(data []byte) error {
	sim := member.simulation
	sim.mu.Lock()
	defer sim.mu.Unlock()
	if entry := (&metapb.LogEntry{}); member.isSaturated && entry.UnmarshalVT(data) == nil && entry.GetRenew() != nil {
		entry.GetRenew().Progress.HasSpareCapacity = false
		data, _ = entry.MarshalVT() // It has just been decoded.
	}
	term, delay := sim.term, oneWayDelay
	if member.region == sim.leader {
		delay = 0
	}
	if !member.isIsolated {
		sim.scheduleLocked(delay+member.proposalDelay, func() {
			if term == sim.term {
				sim.appendEntry(data)
			}
		})
	}
	return nil
}

func (member *node) sendProgress(progress *metapb.Progress) {
	sim := member.simulation
	sim.mu.Lock()
	defer sim.mu.Unlock()
	progress.HasSpareCapacity = progress.HasSpareCapacity && !member.isSaturated
	for _, peer := range sim.nodes {
		if peer != member && !member.isIsolated && !peer.isIsolated {
			sim.scheduleLocked(oneWayDelay, func() { peer.replica.ReceiveProgress(progress) })
		}
	}
}

func (member *node) applyCommitted() {
	sim, delay := member.simulation, oneWayDelay
	if member.region == sim.leader {
		delay = 2 * oneWayDelay
	}
	var entries []raftgroup.Entry
	for _, record := range sim.log[member.appliedIndex-1:] {
		if member.isApplyPaused || member.isIsolated || time.Since(record.appendTime) < delay+member.applyLag || time.Now().Before(member.idleTime) {
			break
		}
		if member.extentDuration > 0 {
			extents := sim.decodeRecord(record).GetOperation().GetNamespace().GetWrite().GetExtents()
			member.idleTime = time.Now().Add(time.Duration(len(extents)) * member.extentDuration)
		}
		record.PrecedesStart = record.Index <= member.startIndex
		if entries = append(entries, record.Entry); len(entries) == member.maxBatchCount {
			break
		}
	}
	if len(entries) > 0 {
		member.appliedIndex += uint64(len(entries))
		member.replica.Apply(entries, memoryBatch{member.store})
	}
}

func (sim *simulation) scheduleLocked(delay time.Duration, run func()) {
	sim.events = append(sim.events, event{time.Now().Add(delay), run})
}

func (sim *simulation) appendEntry(data []byte) {
	entry := raftgroup.Entry{Index: uint64(len(sim.log)) + 2, Term: sim.term, Data: data}
	sim.log = append(sim.log, logRecord{entry, time.Now()})
	sim.nodes[sim.leader].replica.OnAppend([]raftgroup.Entry{entry})
}

func (sim *simulation) runStep() {
	// A timer orders nothing, so the mutex orders the test's unguarded reads before the replicas' next ticks.
	sim.update(func() {})
	time.Sleep(stepInterval)
	synctest.Wait()
	var due []event
	sim.update(func() {
		sim.events = slices.DeleteFunc(sim.events, func(pending event) bool {
			if time.Now().Before(pending.dueTime) {
				return false
			}
			due = append(due, pending)
			return true
		})
	})
	for _, pending := range due {
		pending.run()
		synctest.Wait()
	}
	for _, member := range sim.nodes {
		member.applyCommitted()
		synctest.Wait()
	}
	for _, client := range sim.clients {
		client.renewLease()
	}
	synctest.Wait()
}

func (sim *simulation) update(change func()) {
	sim.mu.Lock()
	defer sim.mu.Unlock()
	change()
}

func (sim *simulation) advanceTime(duration time.Duration) {
	for range duration / stepInterval {
		sim.runStep()
	}
}

func (sim *simulation) waitUntil(description string, condition func() bool) {
	sim.t.Helper()
	synctest.Wait() // A replica may be answering on its own goroutine.
	for deadline := time.Now().Add(waitTimeout); !condition(); sim.runStep() {
		require.True(sim.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (sim *simulation) setIsolated(region volume.Region, isIsolated bool) {
	sim.update(func() { sim.nodes[region].isIsolated = isIsolated })
}

// electLeader starts the next term. Proposals in flight are lost.
func (sim *simulation) electLeader(region volume.Region) {
	sim.update(func() { sim.leader, sim.term = region, sim.term+1 })
	sim.appendEntry(nil)
	for _, member := range sim.nodes {
		if !member.isIsolated {
			member.replica.OnRoleChange(member.GetRole())
		}
	}
	synctest.Wait()
}

func (sim *simulation) getNewestNode() *node {
	newest := slices.MaxFunc(sim.nodes[:], func(left, right *node) int { return int(left.appliedIndex) - int(right.appliedIndex) })
	newest.replica.Flush()
	return newest
}

// installSnapshot replaces the state of region by the newest one, if that is ahead.
func (sim *simulation) installSnapshot(region volume.Region) {
	if member, source := sim.nodes[region], sim.getNewestNode(); source.appliedIndex > member.appliedIndex {
		member.replica.Suspend()
		member.store, member.appliedIndex = source.store.Clone(), source.appliedIndex
		member.replica.Restore(member.store, member.appliedIndex)
	}
}

// restartNode replaces the replica of region. Its clients keep their caches until their leases end, and resend their requests.
func (sim *simulation) restartNode(region volume.Region) {
	sim.nodes[region].replica.Close()
	sim.nodes[region].startReplica()
	if region == sim.leader {
		sim.electLeader(region)
	}
	for _, client := range sim.clients {
		if client.region == region {
			client.attachTo(region)
		}
	}
}

func (sim *simulation) loadState() (*shardstate.State, kv.Reader) {
	store := sim.getNewestNode().store
	state, err := shardstate.Load(0, store)
	require.NoError(sim.t, err)
	return state, store
}

func (sim *simulation) getOwner(inode uint64) volume.Region {
	state, store := sim.loadState()
	chain, _ := state.GetChain(store, volume.InodeID(inode))
	return state.GetOwner(chain)
}

// startCommand executes command on the replica of region, and returns a function that reports whether it is released.
func (sim *simulation) startCommand(region volume.Region, command *metapb.Command) (isDone func() bool) {
	results, replica := make(chan *metapb.CommandResult, 1), sim.nodes[region].replica
	go func() {
		if result, err := replica.Execute(sim.t.Context(), command); err == nil {
			results <- result
		}
	}()
	synctest.Wait()
	return func() bool { return len(results) > 0 }
}

// startHandoff assigns the subtree at inode to assignedRegion.
func (sim *simulation) startHandoff(inode uint64, assignedRegion volume.Region) (isDone func() bool) {
	state, store := sim.loadState()
	chain, _ := state.GetChain(store, volume.InodeID(inode))
	_, record := state.Records.Find(chain)
	change := &metapb.SetRecord{Inode: inode, ExpectedVersion: record.Version, Record: &metapb.OwnershipRecord{AssignedRegion: uint32(assignedRegion)}}
	return sim.startCommand(assignedRegion, &metapb.Command{Kind: &metapb.Command_SetRecord{SetRecord: change}})
}

func (sim *simulation) handOff(inode uint64, assignedRegion volume.Region) {
	sim.t.Helper()
	sim.waitUntil("the handoff is released", sim.startHandoff(inode, assignedRegion))
	sim.advanceTime(5 * oneWayDelay)
	require.Equal(sim.t, assignedRegion, sim.getOwner(inode))
}

// countEntries returns the number of log entries that satisfy isMatch.
func (sim *simulation) countEntries(isMatch func(*metapb.LogEntry) bool) (count int) {
	for _, record := range sim.log {
		if isMatch(sim.decodeRecord(record)) {
			count++
		}
	}
	return count
}

func (sim *simulation) decodeRecord(record logRecord) *metapb.LogEntry {
	entry := &metapb.LogEntry{}
	require.NoError(sim.t, entry.UnmarshalVT(record.Data))
	return entry
}

func (sim *simulation) printLog() {
	for _, record := range sim.log {
		sim.t.Logf("%s index %d term %d: %v", record.appendTime.Format("04:05.000"), record.Index, record.Term, sim.decodeRecord(record))
	}
}
