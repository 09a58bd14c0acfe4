package control

import (
	"maps"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// sessionTimers measures, on every replica, the time since it applied each session's opening or last renewal.
// A change of leader therefore restarts no term. The timers stand still while the replica knows no leader,
// so that clients have time to return after an outage. They may only ever run late.
type sessionTimers struct {
	renewalTimes map[volume.SessionID]time.Time
	// pauseTime is set while the replica knows no leader.
	pauseTime time.Time
}

func (timers *sessionTimers) restart(id volume.SessionID) { timers.renewalTimes[id] = time.Now() }

// trackSessions starts the timers of new sessions, and drops those of removed ones.
func (timers *sessionTimers) trackSessions(state *state) {
	maps.DeleteFunc(timers.renewalTimes, func(id volume.SessionID, _ time.Time) bool { return state.sessions[id] == nil })
	for id := range state.sessions {
		if timers.renewalTimes[id].IsZero() {
			timers.restart(id)
		}
	}
}

func (timers *sessionTimers) getIdleDuration(id volume.SessionID) time.Duration {
	return time.Since(timers.renewalTimes[id])
}

func (timers *sessionTimers) setPaused(isPaused bool) {
	switch now, wasPaused := time.Now(), !timers.pauseTime.IsZero(); {
	case isPaused && !wasPaused:
		timers.pauseTime = now
	case wasPaused && !isPaused:
		for id, renewalTime := range timers.renewalTimes {
			timers.renewalTimes[id] = now.Add(-max(timers.pauseTime.Sub(renewalTime), 0))
		}
		timers.pauseTime = time.Time{}
	}
}
