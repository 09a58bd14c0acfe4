package router

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

// CandidateInspector is a [Listener] that must see what a collection round would remove.
type CandidateInspector interface {
	// InspectCandidates gets the unlinked inodes of a round, in pages, before Config.ListOpenInodes answers that round.
	InspectCandidates(context.Context, []volume.InodeID)
}

// candidateInspection passes the candidates of one collection round to a CandidateInspector. It runs beside the renewals, so it delays none.
type candidateInspection struct {
	round  uint64
	cancel context.CancelFunc
	// completed is closed after the last page, and failed after an error or cancel.
	completed chan struct{}
	failed    <-chan struct{}
}

// updateInspection returns the inspection that the report for round must wait for, or nil. previous is the last result.
func (session *Session) updateInspection(previous *candidateInspection, round uint64) *candidateInspection {
	if previous != nil {
		select {
		case <-previous.failed:
		default:
			if previous.round == round {
				return previous
			}
		}
		previous.cancel()
	}
	inspector, isInspector := session.router.config.Listener.(CandidateInspector)
	if round == 0 || !isInspector {
		return nil
	}
	ctx, cancel := context.WithCancel(session.ctx)
	inspection := &candidateInspection{round: round, cancel: cancel, completed: make(chan struct{}), failed: ctx.Done()}
	go func() {
		if session.router.inspectCandidates(ctx, inspector, round) {
			close(inspection.completed)
		} else {
			cancel()
		}
	}()
	return inspection
}

// inspectCandidates reports whether it has passed on every page.
func (router *Router) inspectCandidates(ctx context.Context, inspector CandidateInspector, round uint64) bool {
	for pageIndex := uint32(0); ; pageIndex++ {
		request := &controlpb.CandidateRequest{Round: round, PageIndex: pageIndex}
		page, _, err := callControl(ctx, router.control, controlpb.ControlClient.ListCandidates, request)
		if err != nil || page.GetIsUnknownRound() {
			return false
		}
		candidates, inode := make([]volume.InodeID, len(page.GetInodeDeltas())), volume.InodeID(0)
		for index, delta := range page.GetInodeDeltas() {
			inode += volume.InodeID(delta)
			candidates[index] = inode
		}
		if inspector.InspectCandidates(ctx, candidates); !page.GetHasMore() {
			return ctx.Err() == nil
		}
	}
}

// waitUntilCompleted reports false after a failure or the timeout.
func (inspection *candidateInspection) waitUntilCompleted(timeout time.Duration) bool {
	select {
	case <-inspection.completed:
	case <-inspection.failed:
	case <-time.After(timeout):
	}
	select {
	case <-inspection.completed:
		return true
	default:
		return false
	}
}
