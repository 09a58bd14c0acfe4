package fault

import (
	"sync"
	"time"
)

// fillerCollectionTime is longer than a volume takes to collect removed files.
const fillerCollectionTime = 30 * time.Second

// fillerGuard keeps snapshots apart from the files that fill the volume, whose removal would otherwise free nothing.
type fillerGuard struct {
	mu       sync.Mutex
	isFilled bool
	freeTime time.Time
}

func (guard *fillerGuard) setFilled(isFilled bool) {
	guard.mu.Lock()
	defer guard.mu.Unlock()
	if guard.isFilled && !isFilled {
		guard.freeTime = time.Now()
	}
	guard.isFilled = isFilled
}

// RunUnlessFilled calls run, unless the volume may hold the files of a fault that fills it. No such fault starts meanwhile.
func (i *Injector) RunUnlessFilled(run func()) {
	i.filler.mu.Lock()
	defer i.filler.mu.Unlock()
	if !i.filler.isFilled && time.Since(i.filler.freeTime) >= fillerCollectionTime {
		run()
	}
}
