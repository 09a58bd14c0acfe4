package fault

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

func (s *Schedule) planOutage(verb Verb, targets []string) Plan {
	target := chooseOne(s, targets...)
	return Plan{
		Target: target,
		Inject: []Action{{Verb: verb, Target: target}},
		Hold:   []Action{s.drawSleep()},
		Undo:   []Action{{Verb: undoVerbs[verb], Target: target}},
	}
}

func (s *Schedule) planIsolation(targets []string) Plan {
	plan := s.planOutage(Partition, targets)
	plan.Isolated = []string{plan.Target}
	return plan
}

func (s *Schedule) planMountOutage(verb Verb) Plan {
	plan := s.planOutage(verb, s.topology.Mounts)
	plan.Impaired = []string{plan.Target}
	return plan
}

func (s *Schedule) planLinkCut(separator string) Plan {
	return s.planOutage(Partition, []string{strings.Join(shuffle(s, s.topology.Regions)[:2], separator)})
}

// planFlapping repeats one fault of a region with periods around the election timeout and the lease term.
func (s *Schedule) planFlapping() Plan {
	verb, region := chooseOne(s, Partition, Partition, Pause, Kill), chooseOne(s, s.topology.Regions...)
	plan := Plan{Target: string(verb) + " " + region, Undo: []Action{{Verb: undoVerbs[verb], Target: region}}}
	if verb == Partition {
		plan.Impaired = []string{region}
	}
	for range 3 + s.random.IntN(4) {
		plan.Hold = append(plan.Hold,
			Action{Verb: verb, Target: region}, Action{Verb: Sleep, Duration: s.drawBetween(200*time.Millisecond, 4*time.Second)},
			plan.Undo[0], Action{Verb: Sleep, Duration: s.drawBetween(100*time.Millisecond, 2*time.Second)})
	}
	return plan
}

// planTotalOutage kills all nodes, and half of the time all mounts too.
func (s *Schedule) planTotalOutage() Plan {
	plan, targets := Plan{Target: "nodes", Impaired: []string{history.AllMounts}}, shuffle(s, s.topology.Regions)
	if chooseOne(s, true, false) {
		plan.Target, targets = "nodes and mounts", append(targets, s.topology.Mounts...)
	}
	for _, target := range targets {
		plan.Inject = append(plan.Inject, Action{Verb: Kill, Target: target})
		plan.Undo = append(plan.Undo, Action{Verb: Start, Target: target})
	}
	plan.Hold = []Action{{Verb: Sleep, Duration: s.drawBetween(0, 12*time.Second)}}
	return plan
}

func (s *Schedule) planWipe() Plan {
	plan := s.planOutage(Wipe, s.topology.Nodes)
	plan.Undo = append(plan.Undo, Action{Verb: WaitHealthy})
	return plan
}

func (s *Schedule) planOldDisk() Plan {
	node := chooseOne(s, s.topology.Nodes...)
	return Plan{
		Target: node,
		Inject: []Action{{Verb: Snapshot, Target: node}},
		Hold: []Action{
			{Verb: Sleep, Duration: s.drawBetween(2*time.Second, 10*time.Second)},
			{Verb: Restore, Target: node},
		},
		Undo: []Action{{Verb: Start, Target: node}, {Verb: WaitHealthy}},
	}
}

func (s *Schedule) planChunkCorruption() Plan {
	node := chooseOne(s, s.topology.Nodes...)
	return Plan{Target: node, Inject: []Action{{Verb: Corrupt, Target: node, Path: ".segment", Seed: s.random.Uint64()}}}
}

// planTableCorruption damages a stopped node, whose caches would otherwise hide the
// damage. It starts the node only once, so a node that exits on the damage fails WaitHealthy.
func (s *Schedule) planTableCorruption() Plan {
	plan := s.planOutage(Stop, s.topology.Nodes)
	plan.Hold = []Action{{Verb: Corrupt, Target: plan.Target, Path: ".sst", Seed: s.random.Uint64()}}
	plan.Undo = []Action{plan.Undo[0], {Verb: Sleep, Duration: s.drawBetween(4*time.Second, 6*time.Second)}, {Verb: Compare}, {Verb: WaitHealthy}}
	return plan
}

func (s *Schedule) planDrain() Plan {
	plan := s.planOutage(Drain, s.topology.Nodes)
	plan.Hold = nil // The next fault then meets the rebalancing.
	return plan
}

func (s *Schedule) drawHandoffs(verb Verb, count int) (actions []Action) {
	for range count {
		actions = append(actions, Action{Verb: verb, Target: chooseOne(s, s.topology.Regions...), Path: chooseOne(s, s.topology.Paths...)})
	}
	return actions
}

func (s *Schedule) planHandoffs() Plan {
	return Plan{Target: "workload paths", Hold: s.drawHandoffs(Handoff, 30)}
}

// planHandoffCrash kills a region while several handoffs are at random steps.
func (s *Schedule) planHandoffCrash() Plan {
	plan := s.planOutage(Kill, s.topology.Regions)
	var handoffs []Action
	for _, handoff := range s.drawHandoffs(TryHandoff, 12) {
		handoffs = append(handoffs, handoff, Action{Verb: Sleep, Duration: s.drawBetween(0, 100*time.Millisecond)})
	}
	plan.Inject, plan.Hold = append(handoffs, plan.Inject...), []Action{{Verb: Sleep, Duration: s.drawBetween(0, 5*time.Second)}}
	return plan
}

// planCrashLoop kills a mount's daemon repeatedly, so that its transactions and uploads stop at random steps.
func (s *Schedule) planCrashLoop() Plan {
	plan := s.planMountOutage(Kill)
	plan.Hold = nil
	for range 5 {
		plan.Hold = append(plan.Hold, plan.Undo[0], Action{Verb: Sleep, Duration: s.drawBetween(500*time.Millisecond, 3*time.Second)}, plan.Inject[0])
	}
	return plan
}

// planOverlap fails a region after handoffs, and then a mount while the region is down.
func (s *Schedule) planOverlap() Plan {
	region := s.planOutage(chooseOne(s, Partition, Kill, Pause), s.topology.Regions)
	if region.Inject[0].Verb == Partition {
		region.Isolated = []string{region.Target}
	}
	mount := s.planMountOutage(chooseOne(s, Partition, Kill, Pause))
	return Plan{
		Target: fmt.Sprintf("%s %s and %s %s", region.Inject[0].Verb, region.Target, mount.Inject[0].Verb, mount.Target),
		Inject: append(s.drawHandoffs(Handoff, 3), region.Inject...),
		Hold: slices.Concat([]Action{{Verb: Sleep, Duration: s.drawBetween(0, 4*time.Second)}},
			mount.Inject, s.drawHandoffs(TryHandoff, 2), mount.Hold),
		Undo:     append(region.Undo, mount.Undo...),
		Impaired: mount.Impaired,
		Isolated: region.Isolated,
	}
}

// nestOutage returns an action that kills or stops target for a moment. If that can end the quorum, calls on all mounts may fail.
func (s *Schedule) nestOutage(target string, mayEndQuorum bool) Action {
	plan := s.planOutage(chooseOne(s, Kill, Kill, Stop), []string{target})
	plan.Kind, plan.Hold = "second-failure", []Action{{Verb: Sleep, Duration: s.drawBetween(0, 3*time.Second)}}
	if mayEndQuorum {
		plan.Impaired = []string{history.AllMounts}
	}
	return Action{Verb: Nest, Plan: &plan}
}

// planRepairCrash restarts a node that is being rebuilt, or any other, such as the source of its data.
func (s *Schedule) planRepairCrash() Plan {
	node := chooseOne(s, s.topology.Nodes...)
	victim := chooseOne(s, node, chooseOne(s, s.topology.Nodes...))
	return Plan{
		Target: node,
		Inject: []Action{{Verb: Wipe, Target: node}, {Verb: Start, Target: node}},
		Hold:   []Action{{Verb: Sleep, Duration: s.drawBetween(0, 4*time.Second)}, s.nestOutage(victim, victim != node)},
		Undo:   []Action{{Verb: WaitHealthy}},
	}
}

// planDrainCrash restarts any node while replicas and chunks move.
func (s *Schedule) planDrainCrash() Plan {
	plan := s.planOutage(TryDrain, s.topology.Nodes)
	plan.Hold = []Action{{Verb: Sleep, Duration: s.drawBetween(500*time.Millisecond, 4*time.Second)}, s.nestOutage(chooseOne(s, s.topology.Nodes...), false)}
	plan.Undo = []Action{{Verb: WaitHealthy}, plan.Undo[0]}
	return plan
}

// planSwapCrash replaces a disk, and kills all nodes as soon as that is reported finished. The replaced
// node's region then stays down past the promised recovery time, so the other two must elect leaders alone.
func (s *Schedule) planSwapCrash() Plan {
	region := chooseOne(s, s.topology.Regions...)
	node, survivors := chooseOne(s, s.listNodes(region)...), s.listOtherRegions(region)
	crash := Plan{
		Kind: "second-failure", Target: "nodes", Impaired: []string{history.AllMounts},
		Inject: listActions(Action{Verb: Kill}, s.topology.Regions...), Undo: listActions(Action{Verb: Start}, survivors...),
	}
	return Plan{
		Target: node,
		Inject: []Action{{Verb: Wipe, Target: node}, {Verb: Start, Target: node}, {Verb: WaitHealthy}},
		Hold:   []Action{{Verb: Nest, Plan: &crash}, s.sleepBetween(33*time.Second, 36*time.Second)},
		Undo:   []Action{{Verb: Start, Target: region}, {Verb: WaitHealthy}},
	}
}

// planCollectionCrash kills a region at about the time when deleted files are collected and their segments compacted.
func (s *Schedule) planCollectionCrash() Plan {
	plan := s.planOutage(Kill, s.topology.Regions)
	plan.Inject = append([]Action{{Verb: WriteGarbage}, {Verb: Free}, {Verb: Sleep, Duration: s.drawBetween(10*time.Second, 20*time.Second)}}, plan.Inject...)
	plan.Hold = []Action{{Verb: Sleep, Duration: s.drawBetween(0, 5*time.Second)}}
	return plan
}

// planSurvivorRestart restarts a second region while one is down. The first stays down past the promised recovery time.
func (s *Schedule) planSurvivorRestart() Plan {
	regions := shuffle(s, s.topology.Regions)
	plan := s.planOutage(Kill, regions[:1])
	plan.Hold = []Action{
		{Verb: Sleep, Duration: s.drawBetween(0, 6*time.Second)}, s.nestOutage(regions[1], true),
		{Verb: Sleep, Duration: s.drawBetween(33*time.Second, 36*time.Second)},
	}
	return plan
}

func (s *Schedule) planFullVolume() Plan {
	return Plan{
		Target: "volume", IsVolumeFull: true,
		Inject: []Action{{Verb: Fill}},
		Hold:   []Action{{Verb: Sleep, Duration: s.drawBetween(8*time.Second, 15*time.Second)}},
		// The next fault then meets a volume that has space again.
		Undo: []Action{{Verb: Free}, {Verb: Sleep, Duration: s.drawBetween(15*time.Second, 20*time.Second)}},
	}
}
