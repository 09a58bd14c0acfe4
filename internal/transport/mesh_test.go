package transport

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/volume"
)

const sendInterval = 10 * time.Millisecond

// numberedFlow sends increasing numbers between two nodes and records those that arrive.
type numberedFlow struct {
	send      func(payload []byte)
	sentCount uint64

	mu       sync.Mutex
	received []uint64
}

func newNumberedFlow(nodes *fixture, source, destination volume.NodeID, channel Channel) *numberedFlow {
	flow := &numberedFlow{send: func(payload []byte) { nodes.meshes[source].Send(destination, channel, payload) }}
	nodes.meshes[destination].Handle(channel, func(actualSource volume.NodeID, payload []byte) {
		flow.mu.Lock()
		defer flow.mu.Unlock()
		if actualSource == source {
			flow.received = append(flow.received, binary.BigEndian.Uint64(payload))
		}
	})
	return flow
}

func (flow *numberedFlow) sendFor(duration time.Duration) {
	for range duration / sendInterval {
		flow.sentCount++
		flow.send(binary.BigEndian.AppendUint64(nil, flow.sentCount))
		time.Sleep(sendInterval)
	}
}

// checkOrderAndCountLosses fails on a reordered or duplicated message.
func (flow *numberedFlow) checkOrderAndCountLosses(t *testing.T) int {
	time.Sleep(time.Second)
	flow.mu.Lock()
	defer flow.mu.Unlock()
	require.IsIncreasing(t, flow.received)
	return int(flow.sentCount) - len(flow.received)
}

func TestMeshDeliversEverythingOnAStableNetwork(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		flow := newNumberedFlow(nodes, west, europe, 1)
		flow.sendFor(3 * time.Second)
		require.Zero(t, flow.checkOrderAndCountLosses(t))
		roundTrip, isDirect := nodes.meshes[west].RoundTrip(europe)
		require.True(t, isDirect)
		require.Equal(t, 80*time.Millisecond, roundTrip)
	})
}

func TestFrequentUrgentMessagesShareFramesAndOthersDoNotWait(t *testing.T) {
	for channel, maxDelay := range map[Channel]time.Duration{1: 0, Urgent | 1: urgentFlushInterval} {
		runWithFixture(t, func(t *testing.T, nodes *fixture) {
			const messageCount, interval, transitTime = 1000, 100 * time.Microsecond, 15 * time.Millisecond
			time.Sleep(2 * time.Second)
			arrivals := make(chan time.Time, messageCount)
			nodes.meshes[west].Handle(channel, func(volume.NodeID, []byte) { arrivals <- time.Now() })
			start := time.Now()
			for range messageCount {
				nodes.meshes[east].Send(west, channel, nil)
				time.Sleep(interval)
			}
			arrivalTimes := map[time.Time]bool{}
			for index := range messageCount {
				arrivalTime := <-arrivals
				require.LessOrEqual(t, arrivalTime.Sub(start), time.Duration(index)*interval+transitTime+maxDelay)
				arrivalTimes[arrivalTime] = true
			}
			if maxDelay > 0 {
				require.LessOrEqual(t, len(arrivalTimes), int(messageCount*interval/maxDelay)+flushBurstCount+1)
			}
		})
	}
}

func TestMeshRelaysAroundAFailedLink(t *testing.T) {
	for _, target := range []string{"east-west", "east>west", "west>east"} {
		for _, channel := range []Channel{1, Urgent | 1} {
			runWithFixture(t, func(t *testing.T, nodes *fixture) {
				flow := newNumberedFlow(nodes, east, west, channel)
				flow.sendFor(2 * time.Second)
				require.NoError(t, nodes.network.Partition(target))
				flow.sendFor(30 * time.Second)
				require.False(t, nodes.meshes[east].IsDirect(west))
				require.True(t, nodes.meshes[east].IsReachable(west))
				require.LessOrEqual(t, flow.checkOrderAndCountLosses(t), int((pongTimeout+pingInterval)/sendInterval)+2, target)

				require.NoError(t, nodes.network.Heal(target))
				flow.sendFor(2 * time.Second)
				lossCount := flow.checkOrderAndCountLosses(t)
				require.NoError(t, nodes.network.Partition("europe"))
				flow.sendFor(2 * time.Second)
				require.Equal(t, lossCount, flow.checkOrderAndCountLosses(t), "messages still used the relay")
			})
		}
	}
}

func TestStalledUrgentConnectionIsBypassedWithoutMarkingTheLinkDown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		require.NoError(t, nodes.network.Partition("europe"))
		time.Sleep(2 * time.Second)
		changed := nodes.meshes[east].Watch()
		// The connection stays open, and sends nothing more.
		nodes.meshes[east].findPeer(west).urgent.sender.Load().Close()
		flow := newNumberedFlow(nodes, east, west, Urgent|1)
		flow.sendFor(5 * time.Second)
		require.LessOrEqual(t, flow.checkOrderAndCountLosses(t), int((pongTimeout+pingInterval)/sendInterval))
		require.Equal(t, changed, nodes.meshes[east].Watch())
	})
}

func TestNodesThatShareNoGroupShareAFixedPingRate(t *testing.T) {
	for _, nodeCount := range []int{3, 60, 600} {
		var members []*clusterpb.Node
		for index := range uint32(nodeCount) {
			members = append(members, &clusterpb.Node{Id: index + 1, Name: fmt.Sprint("node-", index), Region: index % volume.RegionCount})
		}
		clusterMap, err := clustermap.NewInitial(netsim.Regions(), members, 16, 256)
		require.NoError(t, err)
		mesh := &Mesh{self: east}
		mesh.peers.Store(&peerTable{})
		otherPingRate := 0.0
		for node, peer := range mesh.updatePeers(clusterMap) {
			if slices.ContainsFunc(clustermap.GetPlacements(clusterMap), func(placement *clusterpb.Placement) bool {
				return clustermap.IsMember(placement, east) && clustermap.IsMember(placement, node)
			}) {
				require.Equal(t, 1, peer.pingPeriod)
			} else {
				otherPingRate += 1 / float64(peer.pingPeriod)
			}
		}
		require.LessOrEqual(t, otherPingRate, otherPingsPerTick+1e-9)
	}
}

func TestMeshKeepsOrderUnderFlappingLinks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		targets := []string{"east-west", "east>west", "west>east", "east>europe", "west", "europe"}
		flow := newNumberedFlow(nodes, east, west, 1)
		for range 100 {
			require.NoError(t, nodes.network.Partition(targets[random.IntN(len(targets))]))
			flow.sendFor(time.Duration(random.IntN(1000)) * time.Millisecond)
			require.NoError(t, nodes.network.Heal(netsim.AllTargets))
			flow.sendFor(time.Duration(random.IntN(500)) * time.Millisecond)
		}
		flow.sendFor(2 * time.Second)
		require.Positive(t, flow.checkOrderAndCountLosses(t), "the faults had no effect")
		require.Equal(t, flow.sentCount, slices.Max(flow.received))
	})
}

func TestMeshAcceptsARestartedSource(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		flow := newNumberedFlow(nodes, east, west, 1)
		flow.sendFor(2 * time.Second)
		time.Sleep(time.Second)
		nodes.stops[east]()
		time.Sleep(time.Second)
		require.False(t, nodes.meshes[west].IsReachable(east))
		nodes.startNode(east)
		flow.sendFor(time.Second)
		require.Zero(t, flow.checkOrderAndCountLosses(t))
	})
}

func TestHubIsOppositeTheLongestLinkAndSurvivesItsFailure(t *testing.T) {
	for links, expected := range map[string]volume.Region{
		"west-europe=80ms":                0,
		"east-europe=100ms":               1,
		"east-west=100ms":                 2,
		"east-west=80ms,east-europe=81ms": 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			roundTrips := netsim.DefaultRoundTrips()
			require.NoError(t, roundTrips.Set(links))
			nodes := newFixture(t, roundTrips)
			waitAndCheckHub := func() {
				time.Sleep(10 * time.Second)
				for node, mesh := range nodes.meshes {
					require.Equal(t, expected, mesh.Hub(), "node %d with %s", node, links)
				}
			}
			waitAndCheckHub()
			require.NoError(t, nodes.network.Partition(netsim.Regions()[expected]))
			waitAndCheckHub()
			// A restarted node cannot measure all links now, and adopts its peer's choice.
			restarted := volume.NodeID(expected+1)%volume.RegionCount + 1
			nodes.stops[restarted]()
			nodes.startNode(restarted)
			waitAndCheckHub()
			require.NoError(t, nodes.network.Heal(netsim.AllTargets))
			waitAndCheckHub()
		})
	}
}

func TestNearestRegionIsKnownWhileARegionIsDown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		time.Sleep(time.Second)
		require.NoError(t, nodes.network.Partition("west"))
		time.Sleep(time.Minute)
		for region, expected := range []volume.Region{1, 0, 0} {
			require.Equal(t, expected, nodes.meshes[europe].GetNearestRegion(volume.Region(region)))
		}
	})
}

func TestRoundTripIgnoresMinutesOfQueueingAndFollowsALongerRoute(t *testing.T) {
	const base, longer = 70 * time.Millisecond, 105 * time.Millisecond
	var minimum windowedMinimum
	changeTime := roundTripWindow - time.Second
	for now := time.Second; now < 4*roundTripWindow; now += time.Second {
		switch {
		case now < changeTime:
			require.Equal(t, base, minimum.add(now, base))
		case now < changeTime+roundTripWindow:
			require.Equal(t, base, minimum.add(now, longer))
		case now > changeTime+2*roundTripWindow:
			require.Equal(t, longer, minimum.add(now, longer))
		default:
			minimum.add(now, longer)
		}
	}
}

func TestHubIgnoresShortSpikes(t *testing.T) {
	var selector hubSelector
	for now := time.Duration(0); now < time.Minute; now += pingInterval {
		links := linkRoundTrips{80 * time.Millisecond, 70 * time.Millisecond, 30 * time.Millisecond}
		if now%(2*hubChangeDelay) < hubChangeDelay/2 {
			links[1] = 200 * time.Millisecond
		}
		selector.observe(now, links)
		require.Zero(t, selector.choice)
	}
}
