package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// reportPeriod is the time for which slow requests and timed-out recalls stay in the report.
	reportPeriod = time.Minute
	// maxReportedCount bounds each list of a report.
	maxReportedCount = 8
	// slowRecallThreshold is the age at which an outstanding recall is reported.
	slowRecallThreshold = 300 * time.Millisecond
)

// Report describes one replica to operators.
type Report struct {
	// HasLease means that the replica holds its region lease.
	HasLease bool
	Version  volume.ClusterVersion
	// ActiveRegions have an unexpired generation. AwayRegions are those whose assigned subtrees another region owns.
	ActiveRegions, AwayRegions                   volume.RegionSet
	RecordCount, RegionLeaseCount, SubleaseCount int
	SlowRecalls                                  []SlowRecall
	// BusyInodes have the most writes. Only the leader knows them.
	BusyInodes   []volume.InodeID
	SlowRequests []SlowRequest
	ClientDelays []ClientDelay
}

// SlowRecall is a recall that a client is slow to acknowledge, or never did.
type SlowRecall struct {
	Session    volume.SessionID
	Key        volume.Key
	StartTime  time.Time
	IsTimedOut bool
}

// SlowRequest is one of the slowest recent requests.
type SlowRequest struct {
	Session  volume.SessionID
	Kind     string
	Inode    volume.InodeID
	EndTime  time.Time
	Duration time.Duration
}

type reportState struct {
	timedOutRecalls []SlowRecall
	// slowRequests is ordered from slowest to fastest.
	slowRequests []SlowRequest
	delays       []ClientDelay
}

// GetReport describes the replica, which must have state.
func (replica *Replica) GetReport(now time.Time) Report {
	replica.report.prune(now)
	report := Report{
		HasLease:         replica.hasLease(now),
		Version:          replica.state.Version,
		ActiveRegions:    replica.state.Regions.GetActive(),
		RecordCount:      replica.state.Records.Len(),
		RegionLeaseCount: replica.state.Leases.Count(replica.Region),
		SubleaseCount:    replica.subleases.Count(),
		SlowRecalls:      slices.Clone(replica.report.timedOutRecalls),
		SlowRequests:     slices.Clone(replica.report.slowRequests),
		ClientDelays:     slices.Clone(replica.report.delays),
	}
	if replica.migration != nil {
		report.BusyInodes = replica.migration.busyInodes
	}
	for assignedRegion := range volume.AllRegions.All() {
		if replica.state.Regions.GetOwner(assignedRegion) != assignedRegion {
			report.AwayRegions = report.AwayRegions.With(assignedRegion)
		}
	}
	for _, recall := range replica.subleases.GetRecalls() {
		if now.Sub(recall.StartTime) >= slowRecallThreshold {
			report.SlowRecalls = addSlowRecall(report.SlowRecalls, recall, false)
		}
	}
	return report
}

func (state *reportState) prune(now time.Time) {
	state.delays = slices.DeleteFunc(state.delays, func(delay ClientDelay) bool { return now.Sub(delay.EndTime) > reportPeriod })
	state.timedOutRecalls = slices.DeleteFunc(state.timedOutRecalls, func(recall SlowRecall) bool { return now.Sub(recall.StartTime) > reportPeriod })
	state.slowRequests = slices.DeleteFunc(state.slowRequests, func(request SlowRequest) bool { return now.Sub(request.EndTime) > reportPeriod })
}

// addSlowRecall keeps the newest recalls, with each session and key once.
func addSlowRecall(recalls []SlowRecall, recall *lease.Recall, isTimedOut bool) []SlowRecall {
	if len(recall.Keys) == 0 {
		return recalls
	}
	added := SlowRecall{recall.GetSession(), recall.Keys[0], recall.StartTime, isTimedOut}
	recalls = slices.DeleteFunc(recalls, func(other SlowRecall) bool { return other.Session == added.Session && other.Key == added.Key })
	recalls = append(recalls, added)
	return recalls[max(0, len(recalls)-maxReportedCount):]
}

func (replica *Replica) observeTimedOutRecalls(recalls []*lease.Recall, now time.Time) {
	replica.Metrics.recallTimeouts.Add(float64(len(recalls)))
	replica.Logger.Warn("client did not acknowledge a recall within its lease", "session", recalls[0].GetSession(), "recall_count", len(recalls))
	replica.report.prune(now)
	for _, recall := range recalls {
		replica.report.timedOutRecalls = addSlowRecall(replica.report.timedOutRecalls, recall, true)
		replica.report.observeEndedRecall(recall, now)
	}
}

func (replica *Replica) observeResponse(current *call, response *metapb.Response) {
	if response.Status == metapb.Status_STATUS_UNAVAILABLE {
		replica.Metrics.shedRequests.Inc()
		return
	}
	if current.GetWatchDirectory() != nil {
		return // The duration of a long poll is no latency.
	}
	now := replica.now
	duration := now.Sub(current.startTime)
	kind, inode := describeRequest(current.Request)
	replica.Metrics.requestDurations[kind].Observe(duration.Seconds())

	slowest := replica.report.slowRequests
	position, _ := slices.BinarySearchFunc(slowest, duration, func(other SlowRequest, target time.Duration) int { return cmp.Compare(target, other.Duration) })
	if position < maxReportedCount {
		request := SlowRequest{current.attachment.connection.GetSession(), kind, volume.InodeID(inode), now, duration}
		slowest = slices.Insert(slowest, position, request)
		replica.report.slowRequests = slowest[:min(len(slowest), maxReportedCount)]
	}
}
