package main

import (
	"math/rand/v2"
	"time"

	"github.com/kivane/kivo/internal/testing/simulation/virtual"
	"github.com/kivane/kivo/internal/volume"
)

// lateChangePeriod selects the seeds that have deliverFailedChange. It is coprime with the other periods.
const lateChangePeriod = 5

// deliverFailedChange holds all that a region sends from the start of a change of its client, and delivers it just after that change has failed.
func (run *scenario) deliverFailedChange(seed uint64) {
	injected := &fault{scenario: run, random: rand.New(rand.NewPCG(seed, lateChangePeriod)), name: "late-change"}
	injected.duration = volume.SessionTerm + 2*volume.ChangeFailureDelay
	var target *host
	var held *operation
	run.onChangeStart = func(change *operation) {
		target, held, run.onChangeStart = run.network.hosts[virtual.GetProcess().Name], change, nil
		injected.begin("%s", change.actor)
	}
	defer func() { run.onChangeStart = nil }()
	isOutbound := func(path route) bool {
		return target != nil && path.from.region == target.region && path.to.region != target.region
	}
	defer run.network.addFault(&linkFault{isAffected: isOutbound, isBlocked: true, isProxy: true})()
	if waitUntil(volume.LeaseTerm, func() bool { return held != nil }) && waitUntil(injected.duration, func() bool { return held.failureTime != 0 }) {
		run.outcome.Counts["change delivered after its failure"]++
		time.Sleep(pickDuration(injected.random, 0, volume.SessionTerm/25))
	}
}
