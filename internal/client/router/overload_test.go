package router

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"

	"github.com/kivane/kivo/internal/volume"
)

func TestSlowOrRefusingReplicaKeepsItsClients(t *testing.T) {
	for name, test := range map[string]struct {
		fault          fault
		duration       time.Duration
		maxResendCount float64
	}{
		"silent":  {faultSilent, grantedDuration, 0},
		"stalled": {faultStalled, minHealthyLease - tickInterval, 0},
		// Without backoff there would be one resend per tick.
		"refusing": {faultRefusing, time.Minute, float64(time.Minute / tickInterval / 2)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				_, lease := f.read()
				synctest.Wait()
				f.setFault(test.fault, 0)
				time.AfterFunc(test.duration, func() { f.setFault(faultNone, 0) })
				if test.fault == faultStalled {
					time.Sleep(volume.SessionTerm)
				}
				region, _ := f.read()
				require.Zero(t, region)
				require.False(t, lease.IsVoid())
				require.LessOrEqual(t, testutil.ToFloat64(f.router.metrics.resends), test.maxResendCount)
			})
		})
	}
}

func TestLateHeartbeatsMoveAShardOnlyIfItsLeaseEnds(t *testing.T) {
	for name, test := range map[string]struct {
		delay          time.Duration
		regions        []int
		isMoveExpected bool
	}{
		"the lease lasts":    {time.Second, []int{0}, false},
		"the lease ends":     {2 * time.Second, []int{0}, true},
		"all nodes are late": {1500 * time.Millisecond, []int{0, 1, 2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				_, lease := f.read()
				synctest.Wait()
				f.setDelay(test.delay, test.regions...)
				time.Sleep(time.Minute)
				require.Equal(t, test.isMoveExpected, lease.IsVoid())
				require.LessOrEqual(t, testutil.ToFloat64(f.router.metrics.moves), 1.0, "the shard does not return to a late node")
			})
		})
	}
}

func TestShardWithWriteLeasesMovesBeforeItsLeaseEnds(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture){
		"silent":  func(f *fixture) { f.setFault(faultSilent, 0) },
		"stalled": func(f *fixture) { f.setFault(faultStalled, 0) },
		"late":    func(f *fixture) { f.setDelay(1500*time.Millisecond, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			for phase := range maxHeartbeatTickCount {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					_, lease := f.read()
					lease.AddWriteLeases(1)
					time.Sleep(time.Duration(phase)*tickInterval + tickInterval/2)
					injectFault(f)
					for start := time.Now(); !lease.IsVoid(); time.Sleep(tickInterval) {
						require.Greater(t, lease.Remaining(), tickInterval)
						require.Less(t, time.Since(start), volume.SessionTerm)
					}
				})
			}
		})
	}
}

func TestHalfOfTheSessionsSpillOverFromAnOverloadedSurvivor(t *testing.T) {
	const nearDelay, farDelay, overloadDelay = 30 * time.Millisecond, 70 * time.Millisecond, 900 * time.Millisecond
	for sessionID, expectedRegion := range map[volume.SessionID]int{1: 2, 2: 1} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			if sessionID == 2 {
				f.router.Session().end(errFenced)
				synctest.Wait()
			}
			require.Equal(t, sessionID, f.router.Session().ID())
			requireRegionAfter := func(duration time.Duration, expected int, message string) {
				region, _ := f.read()
				for start := time.Now(); time.Since(start) < duration; time.Sleep(tickInterval) {
					region, _ = f.read()
				}
				require.Equal(t, expected, region, message)
			}
			f.setDelay(nearDelay, 1)
			f.setDelay(farDelay, 2)
			f.setFault(faultDead, 0)
			requireRegionAfter(0, 1, "the nearest survivor is the first choice")

			f.setDelay(overloadDelay, 1)
			requireRegionAfter(time.Second, 1, "a short overload moves nothing")
			f.setDelay(nearDelay, 1)
			requireRegionAfter(volume.SessionTerm, 1, "nor does it afterwards")
			f.setDelay(overloadDelay, 1, 2)
			requireRegionAfter(2*volume.SessionTerm, 1, "both survivors are overloaded")

			f.setDelay(farDelay, 2)
			requireRegionAfter(volume.SessionTerm, expectedRegion, "a lasting overload")
			_, lease := f.read()
			time.Sleep(4 * minSpilloverTickCount * tickInterval)
			require.False(t, lease.IsVoid(), "the shard stays while the overload lasts")
			f.setDelay(nearDelay, 1)
			requireRegionAfter(3*minSpilloverTickCount*tickInterval, 1, "the overload has ended")
			f.setFault(faultNone, 0)
			requireRegionAfter(volume.SessionTerm, 0, "the local node has returned")
		})
	}
}

func TestUnansweredRequestIsNotResentWhileHeartbeatsAreAnswered(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, lease := f.read()
		f.locked(func() { f.nodes[0].holdsResponses = true })
		submitOperation(t, f.router.Session(), 0, make(chan Reply, 1))
		time.Sleep(time.Minute)
		require.True(t, lease.IsValid())
		require.Zero(t, testutil.ToFloat64(f.router.metrics.resends))
		f.locked(func() { require.Zero(t, f.nodes[1].streamCount+f.nodes[2].streamCount) })
	})
}

func TestSessionOutlivesRenewalsThatAreSlowOnEveryNode(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		session := f.router.Session()
		f.locked(func() { f.controlDelay = 3 * controlHedgeDelay })
		time.Sleep(10 * volume.SessionTerm)
		require.NoError(t, session.Err())
		f.locked(func() { f.controlDelay = 0 })
	})
}

func TestExcessCallsWaitInsteadOfFailing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.locked(func() { f.nodes[0].holdsResponses = true })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		results := make(chan error)
		for range MaxPendingRequestCount + 1 {
			go func() {
				_, err := f.router.Session().Call(ctx, &metapb.Request{}, nil)
				results <- err
			}()
		}
		for range MaxPendingRequestCount + 1 {
			assert.ErrorIs(t, <-results, context.DeadlineExceeded)
		}
	})
}

func TestOperationsWaitInTheClientWhileTheResultTableIsFull(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const excessCount, batchSize = 100, 4096
		session, node := f.router.Session(), f.nodes[0]
		var answerCount atomic.Int64
		submitOperations := func(count int) {
			for index := range count {
				_, err := session.Submit(0, &metapb.Operation{}, func(Reply) { answerCount.Add(1) })
				require.NoError(t, err)
				if index%batchSize == 0 {
					synctest.Wait()
				}
			}
			synctest.Wait()
		}
		f.read()
		f.locked(func() { node.holdsResponses = true })
		submitOperations(1)
		delayedID := session.mu.lastRequestID
		f.locked(func() { node.holdsResponses = false })
		submitOperations(maxSentCount - 1 + excessCount)
		// The low watermark cannot pass the delayed operation before this one, which is last, has finished.
		_, err := session.Submit(0, &metapb.Operation{Predecessor: 1}, func(Reply) { answerCount.Add(1) })
		require.NoError(t, err)
		synctest.Wait()
		require.EqualValues(t, maxSentCount-1, answerCount.Load())

		f.locked(func() {
			node.prefix = []*metapb.ServerMessage{{Kind: &metapb.ServerMessage_Response{Response: &metapb.Response{Id: delayedID}}}}
		})
		f.read()
		synctest.Wait()
		require.EqualValues(t, maxSentCount+excessCount+1, answerCount.Load())
		f.locked(func() {
			for _, operation := range node.operations[maxSentCount:] {
				require.EqualValues(t, maxSentCount+1, operation.LowWatermark)
			}
		})
	})
}

func TestResendsDoNotGrowWithTheBacklog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const operationCount, refusalDuration = 5000, 10 * time.Second
		f.read()
		f.setFault(faultRefusing, 0)
		var answerCount atomic.Int64
		for range operationCount {
			_, err := f.router.Session().Submit(0, &metapb.Operation{}, func(Reply) { answerCount.Add(1) })
			require.NoError(t, err)
		}
		time.Sleep(refusalDuration)
		require.LessOrEqual(t, testutil.ToFloat64(f.router.metrics.resends), float64(minResendBatchCount*int(refusalDuration/tickInterval)))

		f.setFault(faultNone, 0)
		time.Sleep((1<<maxResendExponent + 5) * tickInterval)
		synctest.Wait()
		require.EqualValues(t, operationCount, answerCount.Load())
		f.locked(func() {
			require.True(t, slices.IsSortedFunc(f.nodes[0].operations, func(left, right *metapb.Operation) int { return cmp.Compare(left.Sequence, right.Sequence) }))
		})
	})
}
