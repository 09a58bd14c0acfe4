package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A replica times a sublease from when it receives the heartbeat, so a client may count on no later start than its send time.
func TestLeaseIsCountedFromTheSendTimeOfItsHeartbeat(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The reply arrives between two ticks. A simultaneous tick could send the next heartbeat, which renews the lease too.
		const replyDelay = 2*tickInterval + tickInterval/4
		_, lease := f.read()
		time.Sleep(time.Second)
		f.setFault(faultSilent, 0)
		time.Sleep(maxHeartbeatTickCount * tickInterval)
		synctest.Wait()
		lastSendTime, unrenewedExpiry := time.Now(), time.Now().Add(lease.Remaining())
		time.Sleep(replyDelay)

		// The node answers the outstanding heartbeat only, because the next follows on a later tick.
		f.setFault(faultNone, 0)
		time.Sleep(tickInterval / 4)
		expiry := time.Now().Add(lease.Remaining())
		require.True(t, expiry.After(unrenewedExpiry), "the late reply renews the lease")
		require.LessOrEqual(t, expiry.Sub(lastSendTime), grantedDuration)
	})
}

// A route that moves to an open stream gets a valid lease before that stream's next heartbeat.
func TestMovedLeaseIsReportedAsSoonAsItIsValid(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, first := f.read()
		f.setFault(faultStalled, 0)
		route := f.router.Session().routes[first.Shard()]
		for deadline := time.Now().Add(time.Minute); route.lease.Load() == first || !route.lease.Load().IsValid(); synctest.Wait() {
			require.True(t, time.Now().Before(deadline), "the route has not moved")
			time.Sleep(time.Millisecond)
		}
		_, isReported := f.renewedLeases.Load(route.lease.Load())
		require.True(t, isReported)
	})
}
