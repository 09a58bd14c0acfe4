package workload

import (
	"strconv"
	"time"
)

const (
	heartbeatPeriod = 200 * time.Millisecond
	// heartbeatStepCount periods are longer than a lease.
	heartbeatStepCount = 25
)

// The heartbeat workload starts one change and one cached read in every period,
// whether or not earlier ones have returned. All other workloads block within a
// few calls on a mount that is cut off, which leaves the minority check's evidence to chance.
var heartbeatDefinition = definition{
	files:    mapToSize(append(listHeartbeatFiles(), staticKey), blockSize),
	newSteps: listHeartbeatSteps,
	audit:    func(*client) {},
}

// listHeartbeatFiles returns one file per step, because the kernel serializes the changes of one file.
func listHeartbeatFiles() (names []string) {
	for index := range heartbeatStepCount {
		names = append(names, strconv.Itoa(index))
	}
	return names
}

func listHeartbeatSteps() (steps []func(*client)) {
	for index, name := range listHeartbeatFiles() {
		steps = append(steps, func(c *client) {
			if c.waitForTurn(index) {
				c.stageMetadata(name, func(path string) error { return setModificationTime(path, c.generateValue()) })
			}
		}, func(c *client) {
			if c.waitForTurn(index) {
				c.statName(staticKey)
			}
		})
	}
	return steps
}

// waitForTurn sleeps until the next period begins, and reports whether it belongs to the step index.
// It waits for one period only, because a step holds a descriptor of the mount.
func (c *client) waitForTurn(index int) bool {
	return c.waitForNextSlot(heartbeatPeriod)%heartbeatStepCount == int64(index) && c.ctx.Err() == nil
}
