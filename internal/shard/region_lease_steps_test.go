package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard/shardstate/ownership"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// newRegions returns the state in which the regions have joined in this order, each with incarnation.
func newRegions(incarnation uint64, joined ...volume.Region) *ownership.Regions {
	store := kv.NewMemory()
	regions := ownership.LoadRegions(store)
	for _, region := range joined {
		regions.Join(store, region, 0, incarnation, 1)
	}
	return regions
}

func TestRegionLeaseChoosesItsNextStep(t *testing.T) {
	own, now := testIdentity.region, testStartTime
	held, renewed := newRegions(testIdentity.incarnation, own), regionLease{lastSendTime: now, end: now.Add(volume.LeaseTerm)}
	for name, test := range map[string]struct {
		timers   regionLease
		regions  *ownership.Regions
		clients  service
		expected leaseStep
	}{
		"lag unknown":                     {regionLease{}, newRegions(0), serviceActive, stepMeasureLag},
		"lag too large":                   {regionLease{caughtUpTime: now.Add(-maxJoinLag)}, newRegions(0), serviceActive, stepMeasureLag},
		"caught up":                       {regionLease{caughtUpTime: now}, newRegions(0), serviceActive, stepJoin},
		"caught up and stopping":          {regionLease{caughtUpTime: now}, newRegions(0), serviceEnded, stepNone},
		"predecessor holds a generation":  {regionLease{caughtUpTime: now}, newRegions(testIdentity.incarnation+1, own), serviceActive, stepNone},
		"just renewed":                    {renewed, held, serviceActive, stepNone},
		"renewal due":                     {regionLease{lastSendTime: now.Add(-volume.LeaseRenewalInterval)}, held, serviceActive, stepRenew},
		"renewal in flight":               {regionLease{step: stepRenew}, held, serviceActive, stepNone},
		"stopping with subleases":         {regionLease{}, held, serviceDraining, stepRenew},
		"stopping without subleases":      {renewed, held, serviceEnded, stepRelease},
		"another region acts as an owner": {renewed, newRegions(testIdentity.incarnation, 0, own), serviceActive, stepFailback},
	} {
		t.Run(name, func(t *testing.T) {
			test.timers.self = testIdentity
			require.Equal(t, test.expected, test.timers.startStep(test.regions, test.clients, now))
		})
	}
}

func TestSlowCommitsStarveNeitherFailbackNorRenewal(t *testing.T) {
	regions := newRegions(testIdentity.incarnation, 0, testIdentity.region)
	for _, commitTime := range []time.Duration{volume.LeaseRenewalInterval, maxRenewalDelay - 1} {
		timers, now, failbackCount := regionLease{self: testIdentity}, testStartTime, 0
		for index := range 20 {
			// No failback takes effect, so each is due again.
			if timers.startStep(regions, serviceActive, now) == stepFailback {
				failbackCount++
			}
			now = now.Add(commitTime)
			require.True(t, index == 0 || timers.isHeld(regions, now))
			timers.finishStep(true, now)
		}
		require.NotZero(t, failbackCount)
	}
}

func TestRegionLeaseLastsATermFromTheSendTime(t *testing.T) {
	regions := newRegions(testIdentity.incarnation, testIdentity.region)
	for name, test := range map[string]struct {
		isEffective bool
		elapsed     time.Duration
		isHeld      bool
	}{
		"within the term": {true, volume.LeaseTerm - 1, true},
		"after the term":  {true, volume.LeaseTerm, false},
		"ignored renewal": {false, time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			timers := regionLease{self: testIdentity}
			require.Equal(t, stepRenew, timers.startStep(regions, serviceActive, testStartTime))
			timers.finishStep(test.isEffective, testStartTime.Add(time.Second))
			require.Equal(t, test.isHeld, timers.isHeld(regions, testStartTime.Add(test.elapsed)))
		})
	}
}

func TestRegionLeaseExpiresOverdueGenerations(t *testing.T) {
	const overdue = volume.LeaseTerm + volume.LeaseMargin + 1
	led, peers := raftgroup.Role{Term: 2, Leader: 1}, volume.AllRegions.Without(testIdentity.region)
	for name, test := range map[string]struct {
		incarnation      uint64
		role             raftgroup.Role
		elapsed, termAge time.Duration
		expected         volume.RegionSet
	}{
		"within the margin": {testIdentity.incarnation, led, overdue - 1, overdue, 0},
		"overdue":           {testIdentity.incarnation, led, overdue, overdue, peers},
		"own predecessor":   {testIdentity.incarnation + 1, led, overdue, overdue, volume.AllRegions},
		"no leader":         {testIdentity.incarnation, raftgroup.Role{Term: 2}, overdue, overdue, 0},
		"term not applied":  {testIdentity.incarnation, raftgroup.Role{Term: 3, Leader: 1}, overdue, overdue, 0},
		"recent election":   {testIdentity.incarnation, led, overdue, electionGrace - 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			timers, regions, now := regionLease{self: testIdentity}, newRegions(test.incarnation, 0, 1, 2), testStartTime.Add(test.elapsed)
			timers.restartTimers(testStartTime)
			timers.observeTerm(now.Add(-test.termAge))
			require.Equal(t, test.expected, timers.startExpiries(regions, test.role, led.Term, now))
			require.Zero(t, timers.startExpiries(regions, test.role, led.Term, now), "each expiry is proposed once")
		})
	}
}

func TestSlowFailbackIsDeferredForABoundedTime(t *testing.T) {
	own, now, store := testIdentity.region, testStartTime, kv.NewMemory()
	regions := ownership.LoadRegions(store)
	regions.Join(store, 0, 0, 1, 1)
	regions.Join(store, own, 0, 1, 2)
	require.True(t, regions.Expire(store, own, 2, 0))
	require.True(t, regions.Join(store, own, 1, testIdentity.incarnation, 3))
	for _, test := range []struct {
		healthyDuration time.Duration
		isSlow          bool
		expected        leaseStep
	}{
		{failbackDelay - 1, false, stepNone},
		{failbackDelay, false, stepFailback},
		{maxFailbackDelay - 1, true, stepNone},
		{maxFailbackDelay, true, stepFailback},
	} {
		timers := regionLease{
			self: testIdentity, lastSendTime: now, end: now.Add(volume.LeaseTerm), healthyTime: now.Add(-test.healthyDuration), isFailbackSlow: test.isSlow,
		}
		require.Equal(t, test.expected, timers.startStep(regions, serviceActive, now), "%+v", test)
	}
}
