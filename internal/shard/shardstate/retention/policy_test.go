package retention_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/retention"
	"github.com/kivane/kivo/internal/volume"
)

const (
	hub volume.Region = iota
	near
	far
)

const (
	parent volume.InodeID = iota + 10
	directory
	sibling
)

var (
	directoryChain = []volume.InodeID{directory, parent, volume.RootInode}
	siblingChain   = []volume.InodeID{sibling, parent, volume.RootInode}
)

// newTopology returns round trips of 30, 70 and 80 units, with the regions renumbered by rotation.
func newTopology(unit time.Duration, rotation volume.Region) (topology retention.Topology) {
	for _, link := range [][3]int{{0, 1, 30}, {0, 2, 70}, {1, 2, 80}} {
		first, second := (link[0]+int(rotation))%volume.RegionCount, (link[1]+int(rotation))%volume.RegionCount
		topology.RoundTrips[first][second], topology.RoundTrips[second][first] = time.Duration(link[2])*unit, time.Duration(link[2])*unit
	}
	topology.Leader = rotation
	return topology
}

func TestAddedDelayFollowsTheRoundTrips(t *testing.T) {
	// Milliseconds, by holder and then writer.
	expected := [3][3]int64{{0, 0, 0}, {0, 0, 20}, {40, 60, 0}}
	for rotation := range volume.AllRegions.All() {
		topology := newTopology(time.Millisecond, rotation)
		for holder := range volume.AllRegions.All() {
			for writer := range volume.AllRegions.All() {
				actual := topology.GetAddedDelay((writer+rotation)%volume.RegionCount, (holder+rotation)%volume.RegionCount, 0, 1)
				require.Equal(t, expected[holder][writer], actual.Milliseconds(), "holder %d, writer %d", holder, writer)
			}
		}
	}
	topology := newTopology(time.Millisecond, 0)
	require.Zero(t, topology.GetAddedDelay(far, near, volume.RegionSet(0).With(near), 1), "the write waits as long already")
}

// replica applies the policy's decisions at once.
type replica struct {
	*retention.Policy
	now         time.Time
	retained    map[volume.Key]metapb.RetentionReason
	switchCount int
}

func newReplica(region volume.Region, mode volume.RetentionMode) *replica {
	policy := retention.NewPolicy(region, mode)
	policy.Topology = newTopology(time.Millisecond, 0)
	return &replica{Policy: policy, now: time.Unix(1e9, 0), retained: map[volume.Key]metapb.RetentionReason{}}
}

func (r *replica) listKeys() []volume.Key {
	return slices.SortedFunc(maps.Keys(r.retained), volume.CompareKeys)
}

func (r *replica) retain(due *metapb.Retention) {
	if due != nil && r.SetRetained(due.GetKey(), true, r.now) {
		r.retained[due.GetKey()] = due.Reason
		r.switchCount++
	}
}

func (r *replica) read(chain []volume.InodeID, count int) {
	for range count {
		r.retain(r.RecordRead(chain, r.now))
	}
}

func (r *replica) write(chain []volume.InodeID, writer volume.Region, session volume.SessionID) {
	r.RecordWrite(retention.Write{Chain: chain, Region: writer, Session: session}, 0, r.now)
}

// run calls step every 10 ms for duration.
func (r *replica) run(duration time.Duration, step func(stepIndex int)) {
	const interval = 10 * time.Millisecond
	for stepIndex := range int(duration / interval) {
		step(stepIndex)
		r.now = r.now.Add(interval)
		for _, key := range r.PlanReturns(r.listKeys(), r.now) {
			r.SetRetained(key, false, r.now)
			delete(r.retained, key)
		}
		r.Prune(r.listKeys(), r.now)
	}
}

func TestSteadyLoadsSelectOnePath(t *testing.T) {
	// Intervals are in steps of 10 ms.
	for name, load := range map[string]struct {
		region                                              volume.Region
		readInterval, readCount, writeInterval, writerCount int
		isWriting, isRetained                               bool
	}{
		"occasional reads of a busy directory": {region: far, readInterval: 400, readCount: 4, writeInterval: 3, writerCount: 1},
		"occasional reads of a slow directory": {region: far, readInterval: 400, readCount: 4, writeInterval: 20, writerCount: 1},
		"rare reads":                           {region: near, readInterval: 2000, readCount: 1, writeInterval: 500, writerCount: 1},
		"reads that add no delay":              {region: near, readInterval: 400, readCount: 4, writeInterval: 3, writerCount: 1, isRetained: true},
		"frequent reads":                       {region: far, readInterval: 5, readCount: 1, writeInterval: 3, writerCount: 1, isRetained: true},
		"one save per second from each region": {region: far, readInterval: 100, readCount: 1, writeInterval: 100, writerCount: 2, isWriting: true, isRetained: true},
		"reads in the leader's region":         {region: hub, readInterval: 500, readCount: 1, writeInterval: 100, writerCount: 2, isRetained: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(load.region, volume.RetentionAuto)
			r.run(5*time.Minute, func(stepIndex int) {
				if stepIndex%load.readInterval == 0 {
					r.read(directoryChain, load.readCount)
					if load.isWriting {
						r.write(directoryChain, load.region, 100)
					}
				}
				for writer := range load.writerCount {
					if stepIndex%load.writeInterval == 0 {
						r.write(directoryChain, slices.Collect(volume.AllRegions.Without(load.region).All())[writer], volume.SessionID(writer+1))
					}
				}
			})
			if load.isRetained {
				require.Equal(t, []volume.Key{volume.ListingKey(directory)}, r.listKeys())
				require.Equal(t, load.isWriting, r.retained[volume.ListingKey(directory)] == metapb.RetentionReason_RETENTION_REASON_READS_AND_WRITES)
				require.Equal(t, 1, r.switchCount)
			} else {
				require.Zero(t, r.switchCount)
			}
		})
	}
}

func TestNoRandomLoadOscillates(t *testing.T) {
	for seed := range uint64(40) {
		// The break-even point is at about 1.75 writes per read, and the first retention comes at up to twice as many.
		random, r := rand.New(rand.NewPCG(seed, 0)), newReplica(far, volume.RetentionAuto)
		readRate, writeRatio, sessionCount := 0.005+random.Float64()/20, 1+4*random.Float64(), 1+random.Uint64N(8)
		r.run(10*time.Minute, func(int) {
			if random.Float64() < readRate {
				r.read(directoryChain, 1)
			}
			if random.Float64() < readRate*writeRatio {
				r.write(directoryChain, hub, volume.SessionID(1+random.Uint64N(sessionCount)))
			}
		})
		require.LessOrEqual(t, r.switchCount, 10, "seed %d: %.1f reads/s, %.1f writes per read, %d sessions", seed, 100*readRate, writeRatio, sessionCount)
	}
}

func TestOneReaderDoesNotHoldUpManyWriters(t *testing.T) {
	r, retainedStepCount := newReplica(far, volume.RetentionAuto), 0
	r.run(10*time.Minute, func(stepIndex int) {
		if stepIndex%7 == 0 {
			r.read(directoryChain, 1)
			for session := range volume.SessionID(50) {
				r.write(directoryChain, hub, session+1)
			}
		}
		retainedStepCount += len(r.retained)
	})
	require.Less(t, retainedStepCount, 60_000/200)
	require.LessOrEqual(t, r.switchCount, 12)

	r.ContinueScan(directory, 4096, r.now)
	r.read(directoryChain, 1)
	require.Len(t, r.retained, 1)
}

func TestBurstsOfReadsThatPayAreEachRetained(t *testing.T) {
	r := newReplica(far, volume.RetentionAuto)
	for range 8 {
		r.ExpectReads(directory, 1000, r.now)
		require.Empty(t, r.retained)
		r.read(directoryChain, 1)
		require.Len(t, r.retained, 1)
		r.read(directoryChain, 1000)
		r.run(10*time.Second, func(int) { r.write(directoryChain, hub, 1) })
		require.Empty(t, r.retained)
	}
}

func TestLeaseIsKeptWhileNothingWrites(t *testing.T) {
	r := newReplica(far, volume.RetentionAuto)
	r.read(directoryChain, 8)
	r.run(9*time.Minute, func(int) {})
	require.Len(t, r.retained, 1)
	r.run(2*time.Minute, func(int) {})
	require.True(t, r.IsIdle(), "an unused account remains")
}

func TestParentIsRetainedOnlyForReadsAcrossItsSubdirectories(t *testing.T) {
	r := newReplica(far, volume.RetentionAuto)
	for index := range volume.InodeID(20) {
		r.read([]volume.InodeID{100 + index, parent, volume.RootInode}, 2)
		r.read([]volume.InodeID{200 + index, volume.RootInode}, 1)
	}
	require.Equal(t, []volume.Key{volume.SubtreeKey(parent)}, r.listKeys())

	// The reads then settle in one subdirectory, and another region writes its sibling.
	r.run(time.Minute, func(int) {
		r.read(directoryChain, 1)
		r.write(siblingChain, hub, 1)
	})
	require.Equal(t, []volume.Key{volume.ListingKey(directory)}, r.listKeys())
}

func TestSubdirectoryThatIsNotReadIsTriedOnce(t *testing.T) {
	r := newReplica(far, volume.RetentionAuto)
	r.run(time.Minute, func(stepIndex int) {
		if stepIndex%100 == 0 {
			r.retain(r.RecordEntry(directory, r.now))
		}
		r.write(directoryChain, hub, 1)
	})
	require.Equal(t, 1, r.switchCount)
	require.Empty(t, r.retained)
}

func TestNothingIsRetainedWhenOffOrUnmeasured(t *testing.T) {
	unmeasured := newReplica(far, volume.RetentionAuto)
	unmeasured.Topology = retention.Topology{}
	for _, r := range []*replica{newReplica(far, volume.RetentionOff), unmeasured} {
		r.read(directoryChain, 100)
		r.retain(r.RecordEntry(directory, r.now))
		require.Empty(t, r.retained)
	}
}
