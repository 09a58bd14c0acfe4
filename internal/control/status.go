package control

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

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

// GetStatus describes the sessions without a trip. Only the control leader knows which are late.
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
		idleDuration := time.Since(leader.getTimerLocked(id).renewalTime)
		if isEnding(sessions[id]) {
			endingCount++
		}
		if idleDuration < volume.SessionTerm/2 {
			continue
		}
		if lateCount++; lateCount <= maxWarningCount {
			client := sessions[id].GetOpening().GetClient()
			warning := fmt.Sprintf("session %d (host %q, mount %q) has not renewed for %v", id, client.GetHostName(), client.GetMountName(), idleDuration.Round(time.Second))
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
	return section
}
