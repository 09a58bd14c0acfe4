package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/volume"
)

// maxWarningCount bounds the sessions that a status section names.
const maxWarningCount = 10

// CheckReady fails until the node can authenticate clients.
func (service *Service) CheckReady() error {
	select {
	case <-service.tokens.isReady:
		return nil
	default:
		return errors.New("the node has not reached the control log yet")
	}
}

func describeSession(record *controlpb.SessionRecord) string {
	client := record.GetOpening().GetClient()
	return fmt.Sprintf("session %d (host %q, mount %q)", record.GetId(), client.GetHostName(), client.GetMountName())
}

// NewSessionNamer returns a function that describes a session to operators. Its
// first call lists the sessions; if that fails, it gives only their numbers.
func (service *Service) NewSessionNamer(ctx context.Context) func(volume.SessionID) string {
	listSessions := sync.OnceValues(func() (*controlpb.ListSessionsResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, peerHedgeDelay)
		defer cancel()
		return service.ListSessions(ctx)
	})
	return func(id volume.SessionID) string {
		listing, _ := listSessions()
		for _, session := range listing.GetSessions() {
			if session.GetRecord().GetId() == uint64(id) {
				return describeSession(session.GetRecord())
			}
		}
		return fmt.Sprintf("session %d", id)
	}
}

// GetStatus describes the sessions without a round trip. Only the control leader knows which are late.
func (service *Service) GetStatus() *statuspb.Section {
	section := &statuspb.Section{}
	if err := service.CheckReady(); err != nil {
		section.Problems = append(section.Problems, err.Error())
	}
	leader, err := service.getLeader()
	if err != nil {
		section.Summary = "tracked by the control leader"
		return section
	}

	leader.replica.mu.Lock()
	defer leader.replica.mu.Unlock()
	sessions := leader.replica.mu.state.sessions
	var lateCount, endingCount int64
	for _, id := range slices.Sorted(maps.Keys(sessions)) {
		idleDuration := leader.replica.mu.timers.getIdleDuration(id)
		if isEnding(sessions[id]) {
			endingCount++
		}
		if idleDuration < volume.SessionTerm/2 {
			continue
		}
		if lateCount++; lateCount <= maxWarningCount {
			warning := fmt.Sprintf("%s has not renewed for %v", describeSession(sessions[id]), idleDuration.Round(time.Second))
			if isEnding(sessions[id]) {
				warning += "; it keeps its locks until every shard has fenced it"
			}
			section.Warnings = append(section.Warnings, warning)
		}
	}
	if len(sessions) >= MaxSessionCount {
		section.Warnings = append(section.Warnings, fmt.Sprintf("the limit of %d sessions is reached, and new clients wait", MaxSessionCount))
	}
	section.Summary = fmt.Sprintf("%d sessions, %d late, %d ending", len(sessions), lateCount, endingCount)
	section.Values = map[string]int64{"sessions": int64(len(sessions)), "late_sessions": lateCount, "ending_sessions": endingCount}
	section.ClusterVersion = uint32(leader.replica.mu.state.getVersion())
	return section
}
