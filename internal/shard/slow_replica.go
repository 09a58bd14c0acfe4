package shard

import (
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// The other replicas slow down for a lagging one that holds a region lease, and its own clients get almost none of its window.
// So a replica that stays behind while both others have spare capacity stops serving. Its clients move, it releases its lease, and
// it holds nobody. Under a load that saturates the others too it goes on, because they would lose throughput by taking its clients.
// This affects only speed: a replica may stop serving at any time, and releases its lease only when no client can use it.

const (
	// maxServingLag is the lag from which a replica counts as slow. It is below that at which its peers slow down.
	maxServingLag = 400 * time.Millisecond
	// slowReplicaTimeout is the time for which a replica must be slow. Any other time counts half as much against it.
	slowReplicaTimeout = 2 * time.Second
	// A slow replica serves again once it has kept up for its return delay, which doubles
	// unless it has served for maxReturnDelay since the last time.
	minReturnDelay, maxReturnDelay = 3 * time.Second, time.Minute
	// maxSpareUtilization is the share of the time for which a replica may be busy if it is to take a second region's clients.
	maxSpareUtilization = 2.0 / 3
	// utilizationPeriod is the time constant of the mean utilization.
	utilizationPeriod = time.Second
	// maxObservedInterval keeps a pause of this process from counting as a long observation.
	maxObservedInterval = 5 * TickInterval
)

// peerCapacity is what the other two replicas have recently reported.
type peerCapacity int

const (
	// peersSilent means that neither applies entries under a region lease.
	peersSilent peerCapacity = iota
	peersBusy
	// peersSpare means that both have spare capacity.
	peersSpare
)

// slowReplicaDetector decides whether a replica leaves its clients to the other regions.
type slowReplicaDetector struct {
	isSlow bool
	// slowDuration is measured against slowReplicaTimeout, and recoveredDuration against returnDelay.
	slowDuration, recoveredDuration time.Duration
	returnDelay                     time.Duration
	returnTime, observationTime     time.Time
	utilization                     float64
	// applyTime is the first tick at which the replica had applied appliedIndex.
	appliedIndex uint64
	applyTime    time.Time
}

func (detector *slowReplicaDetector) observeBusyTime(busyDuration, interval time.Duration) {
	if interval > 0 {
		weight := min(1, float64(interval)/float64(utilizationPeriod))
		detector.utilization += weight * (float64(busyDuration)/float64(interval) - detector.utilization)
	}
}

func (detector *slowReplicaDetector) hasSpareCapacity(lag time.Duration) bool {
	return lag < maxServingLag/2 && detector.utilization < maxSpareUtilization
}

// observeLag runs once per tick, and reports whether isSlow has changed.
func (detector *slowReplicaDetector) observeLag(lag time.Duration, peers peerCapacity, now time.Time) bool {
	interval, wasSlow := min(now.Sub(detector.observationTime), maxObservedInterval), detector.isSlow
	detector.observationTime = now
	switch {
	case wasSlow:
		// Saturated peers need any replica that keeps up.
		if detector.hasSpareCapacity(lag) || peers == peersBusy && lag < maxServingLag/2 {
			detector.recoveredDuration += interval
		} else {
			detector.recoveredDuration = max(0, detector.recoveredDuration-2*interval)
		}
		if peers == peersSilent || detector.recoveredDuration >= detector.returnDelay {
			detector.isSlow, detector.slowDuration, detector.returnTime = false, 0, now
		}
	case lag < maxServingLag || peers != peersSpare:
		detector.slowDuration = max(0, detector.slowDuration-interval/2)
	default:
		if detector.slowDuration += interval; detector.slowDuration >= slowReplicaTimeout {
			detector.isSlow, detector.recoveredDuration = true, 0
			if detector.returnDelay = min(2*detector.returnDelay, maxReturnDelay); now.Sub(detector.returnTime) >= maxReturnDelay {
				detector.returnDelay = minReturnDelay
			}
		}
	}
	return detector.isSlow != wasSlow
}

// ObserveBusyTime reports that the replica's events took busyDuration of the last interval.
func (replica *Replica) ObserveBusyTime(busyDuration, interval time.Duration) {
	replica.slowReplica.observeBusyTime(busyDuration, interval)
}

func (replica *Replica) offersSpareCapacity() bool {
	return replica.isServing() && replica.state.Version.HasSpareCapacityReports() && replica.slowReplica.hasSpareCapacity(replica.retention.lag.GetLatestLag())
}

func (replica *Replica) getPeerCapacity(now time.Time) peerCapacity {
	peers, liveCount, spareCount := &replica.progress.peers, 0, 0
	for region := range volume.AllRegions.Without(replica.Region).All() {
		// Only a replica with a region lease reports.
		if now.Sub(peers.advanceTimes[region]) < stallThreshold {
			if liveCount++; peers.reports[region].GetHasSpareCapacity() {
				spareCount++
			}
		}
	}
	switch {
	case liveCount == 0:
		return peersSilent
	case spareCount == volume.RegionCount-1:
		return peersSpare
	default:
		return peersBusy
	}
}

// detectSlowReplica runs once per tick.
func (replica *Replica) detectSlowReplica(now time.Time) {
	detector := &replica.slowReplica
	if detector.appliedIndex != replica.appliedIndex {
		detector.appliedIndex, detector.applyTime = replica.appliedIndex, now
	}
	// A replica that applies nothing could not release its lease. That expires, and its heartbeats report the stall.
	if !detector.isSlow && now.Sub(detector.applyTime) >= peerSilenceTimeout {
		return
	}
	if lag := replica.retention.lag.GetLatestLag(); detector.observeLag(lag, replica.getPeerCapacity(now), now) {
		replica.Logger.Warn("apply speed relative to the other regions changed", "is_slower", detector.isSlow, "lag", lag)
		// Heartbeats must stop renewing subleases before the region lease can be released.
		replica.publishLeaseStatus()
	}
}
