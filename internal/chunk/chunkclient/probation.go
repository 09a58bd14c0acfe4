package chunkclient

import "time"

const (
	// maxPromptProbeDuration is about what the path through another region adds to a call.
	maxPromptProbeDuration = 100 * time.Millisecond
	// minPromptPeriod is how long every probe must have been prompt to end a probation.
	minPromptPeriod = time.Second
	// maxProbationPeriod ends the probation of a client whose own host or link makes every probe slow.
	maxProbationPeriod = time.Minute
)

// probation keeps calls on another region after a node of the client's own has begun to answer again. Such a node still opens its
// streams and catches up, and would delay calls for longer than the other region does. The zero value is inactive.
type probation struct {
	startTime time.Time
	// promptSince is the start, or the end of the last slow probe.
	promptSince time.Time
}

func startProbation(now time.Time) probation { return probation{startTime: now, promptSince: now} }

func (state *probation) isActive() bool { return !state.startTime.IsZero() }

// recordProbe takes a probe that has just been answered, and reports whether it ends the probation.
func (state *probation) recordProbe(duration time.Duration, now time.Time) (hasEnded bool) {
	if duration > maxPromptProbeDuration {
		state.promptSince = now
	}
	if hasEnded = state.isActive() && (now.Sub(state.promptSince) >= minPromptPeriod || now.Sub(state.startTime) >= maxProbationPeriod); hasEnded {
		*state = probation{}
	}
	return hasEnded
}
