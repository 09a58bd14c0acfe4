package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

func TestSlowOrRefusingReplicaKeepsItsClients(t *testing.T) {
	for name, test := range map[string]struct {
		fault          fault
		duration       time.Duration
		maxResendCount float64
	}{
		"silent": {faultSilent, (minFailureTickCount - 1) * tickInterval, 0},
		// Without backoff there would be one resend per tick.
		"refusing": {faultRefusing, (refusalTickCount - 2) * tickInterval, refusalTickCount - 8},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				_, lease := f.read()
				synctest.Wait()
				f.setFault(test.fault, 0)
				time.AfterFunc(test.duration, func() { f.setFault(faultNone, 0) })
				region, _ := f.read()
				require.Zero(t, region)
				require.False(t, lease.IsVoid())
				require.LessOrEqual(t, testutil.ToFloat64(f.router.metrics.resends), test.maxResendCount)
			})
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
