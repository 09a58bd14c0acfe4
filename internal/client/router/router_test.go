package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func submitOperation(t *testing.T, session *Session, predecessor uint64, replies chan<- Reply) uint64 {
	sequence, err := session.Submit(0, &metapb.Operation{Predecessor: predecessor}, func(reply Reply) { replies <- reply })
	require.NoError(t, err)
	return sequence
}

func TestFailoverResendsInOrderAndReturns(t *testing.T) {
	for name, fault := range map[string]fault{
		"dead": faultDead, "silent": faultSilent, "stalled": faultStalled, "no replica": faultNoReplica,
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				region, localLease := f.read()
				require.Zero(t, region)
				synctest.Wait()
				f.setFault(faultDead, 2)
				f.setFault(fault, 0)

				// A predecessor's callback must not have returned, so replies has no buffer.
				const operationCount = 20
				session, replies, predecessor := f.router.Session(), make(chan Reply), uint64(0)
				for range operationCount {
					predecessor = submitOperation(t, session, predecessor, replies)
				}
				for range operationCount {
					require.EqualValues(t, 1, (<-replies).Response.GetIndex())
				}
				require.Len(t, f.nodes[1].operations, operationCount)
				for index, operation := range f.nodes[1].operations {
					require.EqualValues(t, index+1, operation.GetSequence())
					require.EqualValues(t, 1, operation.GetLowWatermark())
				}
				require.True(t, localLease.IsVoid())

				f.setFault(faultNone, 0)
				time.Sleep(volume.SessionTerm)
				region, lease := f.read()
				require.Zero(t, region)
				require.True(t, lease.IsValid())
				require.Same(t, session, f.router.Session())
				f.locked(func() { require.Zero(t, f.nodes[1].streamCount, "the unused stream is closed") })
			})
		})
	}
}

func TestStallOfAllReplicasKeepsTheLease(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, lease := f.read()
		for delay := time.Duration(0); delay < time.Second/2; delay += 100 * time.Millisecond {
			f.setFault(faultStalled, 0, 1, 2)
			time.Sleep(time.Second + delay)
			f.setFault(faultNone, 1, 2)
			time.Sleep(50 * time.Millisecond)
			f.setFault(faultNone, 0)
			time.Sleep(time.Second)
			require.True(t, lease.IsValid())
		}
	})
}

func TestLeaseFollowsHeartbeatsAndEpochs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, first := f.read()
		time.Sleep(volume.SessionTerm)
		require.True(t, first.IsValid())

		f.setFault(faultSilent, 0, 1, 2)
		time.Sleep(grantedDuration)
		require.False(t, first.IsValid())
		require.False(t, first.IsVoid())
		f.setFault(faultNone, 0)
		time.Sleep(time.Second)
		require.True(t, first.IsValid())

		f.locked(func() { f.nodes[0].epoch++ })
		_, second := f.read()
		require.True(t, first.IsVoid())
		synctest.Wait()
		require.True(t, second.IsValid(), "a new epoch causes a heartbeat at once")
		require.Same(t, second, f.router.Session().Lease(0))
	})
}

func TestMessagesAreDeliveredInStreamOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.locked(func() {
			f.nodes[0].prefix = []*metapb.ServerMessage{
				{Kind: &metapb.ServerMessage_Invalidation{Invalidation: &metapb.Invalidation{Id: 8}}},
				{Kind: &metapb.ServerMessage_LockEvent{LockEvent: &metapb.LockEvent{Inode: 9}}},
			}
		})
		require.NoError(t, f.router.Session().Send(&metapb.Request{}, func(Reply) { f.record("response") }))
		require.Equal(t, []string{"prepare 1", "invalidation 8", "lock event 9", "response"}, f.takeEvents())
		require.Empty(t, f.nodes[0].acknowledged)
		f.acknowledges[0]()
		synctest.Wait()
		require.Equal(t, []uint64{8}, f.nodes[0].acknowledged)
	})
}

func TestPartitionEndsTheSessionAndNothingIsResent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, lease := f.read()
		synctest.Wait()
		f.setFault(faultSilent, 0, 1, 2)
		session, replies := f.router.Session(), make(chan Reply, 1)
		submitOperation(t, session, 0, replies)
		time.Sleep(volume.SessionTerm - time.Millisecond)
		require.Empty(t, replies, "calls wait while the session lives")
		time.Sleep(time.Millisecond)
		require.ErrorIs(t, session.Err(), ErrSessionEnded)
		require.ErrorIs(t, (<-replies).Err, ErrSessionEnded)
		require.True(t, lease.IsVoid())
		_, err := f.router.Session().Call(t.Context(), &metapb.Request{}, nil)
		require.ErrorIs(t, err, ErrSessionEnded)

		time.Sleep(time.Minute)
		f.setFault(faultNone, 0, 1, 2)
		time.Sleep(volume.SessionTerm)
		f.read()
		require.Equal(t, []string{"prepare 1", "void shard 0", "end 1", "prepare 2"}, f.takeEvents())
		require.EqualValues(t, 1, f.openRequests[1].GetPrevious().GetSession())
		require.Empty(t, slices.Concat(f.nodes[0].operations, f.nodes[1].operations, f.nodes[2].operations))
	})
}

func TestFencedResponseEndsTheSession(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setFault(faultFencing, 0)
		_, err := f.router.Session().Execute(t.Context(), 0, &metapb.Operation{}, nil)
		require.ErrorIs(t, err, ErrSessionEnded)
		synctest.Wait()
		f.read()
		f.locked(func() { require.EqualValues(t, 2, f.nodes[0].lastRequestFrom) })
	})
}

func TestInvalidAndExcessRequestsAreRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		session := f.router.Session()
		_, err := session.Call(t.Context(), &metapb.Request{Shard: 2}, nil)
		require.ErrorIs(t, err, ErrInvalidRequest)
		_, err = session.Execute(t.Context(), 0, &metapb.Operation{Predecessor: 7}, nil)
		require.ErrorIs(t, err, ErrInvalidRequest)

		f.locked(func() { f.nodes[0].holdsResponses = true })
		for range MaxPendingRequestCount - 1 {
			require.NoError(t, session.Send(&metapb.Request{}, func(Reply) {}))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = session.Call(ctx, &metapb.Request{}, nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, session.Send(&metapb.Request{}, func(Reply) {}), "the abandoned read frees its slot")
		require.ErrorIs(t, session.Send(&metapb.Request{}, func(Reply) {}), ErrTooManyRequests)
	})
}

func TestRenewalCarriesClusterMapAndReport(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.locked(func() {
			f.clusterMap, f.collectionRound = f.clusterMap.CloneVT(), 77
			f.clusterMap.Version++
		})
		time.Sleep(renewalInterval)
		synctest.Wait()
		require.EqualValues(t, 2, f.router.ClusterMap().GetVersion())
		require.Len(t, f.reports, 1)
		require.EqualValues(t, 77, f.reports[0].GetRound())
		require.Equal(t, []uint64{42}, f.reports[0].GetInodes())
	})
}

func TestNewInodeContinuesInTheNextRange(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		session := f.router.Session()
		session.inodes.nextCounter = volume.InodesPerRange - 1
		for _, expected := range []volume.InodeID{volume.NewInodeID(1, 5, volume.InodesPerRange-1), volume.NewInodeID(1, 9, 0), volume.NewInodeID(1, 9, 1)} {
			inode, err := session.NewInode(t.Context(), 1)
			require.NoError(t, err)
			require.Equal(t, expected, inode)
		}
	})
}

func TestCloseDetachesAndEndsTheSession(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, lease := f.read()
		synctest.Wait()
		f.router.Close()
		require.True(t, lease.IsVoid())
		require.True(t, f.nodes[0].hasSeenDetach)
		require.Equal(t, []uint64{1}, f.closedSessions)
	})
}

func TestCloseReturnsDuringPartition(t *testing.T) {
	for _, partitionAge := range []time.Duration{0, 2 * volume.SessionTerm} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.read()
			f.setFault(faultSilent, 0, 1, 2)
			time.Sleep(partitionAge)
			start := time.Now()
			f.router.Close()
			require.LessOrEqual(t, time.Since(start), closeTimeout)
			require.ErrorIs(t, f.router.Session().Err(), ErrSessionEnded)
		})
	}
}

func TestLowWatermarkNeverPassesANeededResult(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var tracker lowWatermarkTracker
	var unfinished []lowWatermarkEntry
	highestLowWatermark := uint64(0)
	for sequence := uint64(1); sequence < 20000; sequence++ {
		if len(unfinished) > 0 && random.IntN(2) == 0 {
			index := random.IntN(len(unfinished))
			tracker.finishOperation(unfinished[index].sequence)
			unfinished = slices.Delete(unfinished, index, index+1)
			continue
		}
		added := lowWatermarkEntry{sequence: sequence}
		if len(unfinished) > 0 && random.IntN(2) == 0 {
			added.predecessor = unfinished[random.IntN(len(unfinished))].sequence
		}
		unfinished = append(unfinished, added)
		expected := sequence
		for _, entry := range unfinished {
			if expected = min(expected, entry.sequence); entry.predecessor != 0 {
				expected = min(expected, entry.predecessor)
			}
		}
		lowWatermark, isAdded := tracker.addOperation(sequence, added.predecessor)
		require.True(t, isAdded)
		require.Equal(t, expected, lowWatermark)
		require.GreaterOrEqual(t, lowWatermark, highestLowWatermark, "an earlier floor passed a result that is needed now")
		highestLowWatermark = lowWatermark
	}
}
