package router

// lateResponseRun is the responses of a stream since its last prompt one. Single requests also wait for
// takeovers and recalls, but only a queue in the node delays all of them, and keeps doing so.
type lateResponseRun struct {
	count               int
	firstTick, lastTick uint64
}

// record adds a response at tick to a request of startTick. One that follows an idle period starts a new run.
func (run *lateResponseRun) record(startTick, tick uint64) {
	switch {
	case tick-startTick < lateTickCount:
		*run = lateResponseRun{}
	case run.count == 0 || startTick > run.lastTick+overloadTickCount:
		*run = lateResponseRun{count: 1, firstTick: tick, lastTick: tick}
	default:
		run.count, run.lastTick = run.count+1, tick
	}
}

func (run *lateResponseRun) isOverload(tick uint64) bool {
	return run.count >= overloadResponseCount && run.lastTick-run.firstTick >= overloadTickCount && tick-run.lastTick < overloadTickCount
}
