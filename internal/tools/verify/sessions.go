package verify

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/tools/bench"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/verify/history"
)

const (
	sessionSamplePeriod = 500 * time.Millisecond
	openedSessionMetric = "kivo_client_sessions_opened_total"
)

// sessionIdentity changes whenever a mount gets a new daemon or session.
type sessionIdentity struct {
	daemonPID   int
	openedCount float64
}

// RecordSessions adds to the history for how long each mount of layout kept a daemon and session during run.
func (r *Recorder) RecordSessions(ctx context.Context, layout *devcluster.Layout, run func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	sessions := make([][]*history.Session, len(layout.Mounts))
	var samplers sync.WaitGroup
	for index := range layout.Mounts {
		samplers.Go(func() { sessions[index] = sampleSessions(ctx, r.Template.Clock, layout, index) })
	}
	runError := run()
	cancel()
	samplers.Wait()
	if errors.Is(runError, ErrNotStarted) {
		return runError
	}
	writer, err := history.CreateWriter(r.Template.OutputDirectory, "sessions")
	if err != nil {
		return errors.Join(runError, err)
	}
	for _, ofMount := range sessions {
		for _, session := range ofMount {
			err = errors.Join(err, writer.WriteSession(session))
		}
	}
	return errors.Join(runError, err, writer.Close())
}

// sampleSessions polls the mount at mountIndex of layout until ctx ends. A paused or dead daemon gives no sample.
func sampleSessions(ctx context.Context, clock history.Clock, layout *devcluster.Layout, mountIndex int) (sessions []*history.Session) {
	mount := layout.Mounts[mountIndex]
	getDaemonPID := func() int {
		current, err := devcluster.GetLayout(ctx, layout.Directory)
		if err != nil {
			return 0
		}
		return current.Mounts[mountIndex].PID
	}
	var previous sessionIdentity
	for isFirst := true; isFirst || wait.Sleep(ctx, sessionSamplePeriod) == nil; isFirst = false {
		before, daemonPID := clock.Now(), getDaemonPID()
		counters, err := bench.ScrapeCounters(ctx, "http://"+mount.HTTPAddress+"/metrics")
		identity := sessionIdentity{daemonPID, counters[openedSessionMetric]}
		switch {
		case err != nil || daemonPID == 0 || identity.openedCount == 0 || getDaemonPID() != daemonPID:
		case identity == previous:
			sessions[len(sessions)-1].End = before
		default:
			now := clock.Now()
			previous, sessions = identity, append(sessions, &history.Session{Mount: mount.Name, Start: now, End: now, IsInitial: isFirst})
		}
	}
	return sessions
}
