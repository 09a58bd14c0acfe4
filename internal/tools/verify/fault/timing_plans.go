package fault

import (
	"slices"
	"strings"
	"time"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// The plans of this file hold messages or disk writes back, and then fail a
// process or a link while the others still believe that those have arrived.

func getInbound(target string) string  { return "*>" + target }
func getOutbound(target string) string { return target + ">*" }

func (s *Schedule) sleepBetween(low, high time.Duration) Action {
	return Action{Verb: Sleep, Duration: s.drawBetween(low, high)}
}

func (s *Schedule) listNodes(region string) []string {
	return slices.DeleteFunc(slices.Clone(s.topology.Nodes), func(node string) bool { return !strings.HasPrefix(node, region+"-") })
}

func (s *Schedule) listOtherRegions(region string) []string {
	return slices.DeleteFunc(shuffle(s, s.topology.Regions), func(other string) bool { return other == region })
}

// listActions returns a copy of action for each of targets.
func listActions(action Action, targets ...string) (actions []Action) {
	for _, action.Target = range targets {
		actions = append(actions, action)
	}
	return actions
}

// planDelay slows one or both directions of a region or a mount, by up to more than a lease term.
func (s *Schedule) planDelay() Plan {
	name := chooseOne(s, chooseOne(s, s.topology.Regions, s.topology.Mounts)...)
	plan := s.planOutage(Delay, []string{name, getInbound(name), getOutbound(name)})
	plan.Inject[0].Duration = s.drawBetween(100*time.Millisecond, chooseOne(s, 500*time.Millisecond, 1500*time.Millisecond, 4*time.Second))
	plan.Hold = []Action{s.sleepBetween(4*time.Second, 15*time.Second)}
	plan.Impaired = []string{name}
	return plan
}

// planSlowHub delays the links of the hub's nodes past the promised recovery time. The other regions must not notice more than a pause.
func (s *Schedule) planSlowHub() Plan {
	nodes := s.listNodes(s.topology.Hub)
	return Plan{
		Target: s.topology.Hub, Impaired: []string{s.topology.Hub},
		Inject: listActions(Action{Verb: Delay, Duration: s.drawBetween(100*time.Millisecond, 2*time.Second)}, nodes...),
		Hold:   []Action{s.sleepBetween(33*time.Second, 36*time.Second)},
		Undo:   listActions(Action{Verb: Heal}, nodes...),
	}
}

// planLateReply cuts a region or mount off while the replies to its last lease renewals are on their way.
// A lease that was counted from the arrival of such a reply would outlive its grantor's wait.
func (s *Schedule) planLateReply(targets []string) Plan {
	target, delay := chooseOne(s, targets...), s.drawBetween(2300*time.Millisecond, 2800*time.Millisecond)
	return Plan{
		Target: target, Isolated: []string{target},
		Inject: []Action{
			{Verb: Delay, Target: getInbound(target), Duration: delay}, s.sleepBetween(300*time.Millisecond, time.Second),
			{Verb: Partition, Target: getOutbound(target)},
		},
		Hold: []Action{{Verb: Sleep, Duration: delay}, {Verb: Partition, Target: target}, s.sleepBetween(4*time.Second, 6*time.Second)},
		Undo: listActions(Action{Verb: Heal}, getInbound(target), getOutbound(target), target),
	}
}

// planLateWrite delivers the requests of a mount just after its session has expired and its locks may have passed on.
// The nodes of each region are slow to reach each other, so the shards learn of the expiry at different times.
func (s *Schedule) planLateWrite() Plan {
	var innerLinks []string
	for _, region := range s.topology.Regions {
		nodes := s.listNodes(region)
		for _, node := range nodes {
			for _, peer := range nodes {
				if peer != node {
					innerLinks = append(innerLinks, node+">"+peer)
				}
			}
		}
	}
	mount := chooseOne(s, s.topology.Mounts...)
	// The session expires 8.5 to 10.5 s from now, and the nodes close a stream that is silent for 10 s.
	delay := Action{Verb: Delay, Target: getOutbound(mount), Duration: s.drawBetween(9500*time.Millisecond, 9900*time.Millisecond)}
	return Plan{
		Target: mount, Impaired: []string{mount},
		Inject: listActions(Action{Verb: Delay, Duration: s.drawBetween(2*time.Second, 2400*time.Millisecond)}, innerLinks...),
		Hold:   []Action{delay, s.sleepBetween(13*time.Second, 14*time.Second)},
		Undo:   listActions(Action{Verb: Heal}, append(innerLinks, delay.Target)...),
	}
}

// planRegionLoss destroys the nodes of a region, with the data that they have sent to other regions in the last
// moments. Its mounts have reached both those nodes and the other regions, so they may hold acknowledgements.
func (s *Schedule) planRegionLoss() Plan {
	region := chooseOne(s, s.topology.Regions...)
	var links []string
	for _, node := range s.listNodes(region) {
		for _, other := range s.listOtherRegions(region) {
			links = append(links, node+">"+other)
		}
	}
	// The first delay ends the region's leases, and the second keeps it from joining again. Its mounts then commit
	// through other regions, but upload to its nodes.
	outage := Action{Verb: Delay, Duration: s.drawBetween(3500*time.Millisecond, 4*time.Second)}
	slowdown := Action{Verb: Delay, Duration: s.drawBetween(1200*time.Millisecond, 1800*time.Millisecond)}
	return Plan{
		Target: region,
		Inject: slices.Concat(listActions(outage, links...), []Action{s.sleepBetween(500*time.Millisecond, time.Second)},
			listActions(slowdown, links...), []Action{s.sleepBetween(10*time.Second, 14*time.Second), {Verb: Wipe, Target: region}}),
		Hold: []Action{s.sleepBetween(time.Second, 5*time.Second)},
		Undo: append(listActions(Action{Verb: Heal}, links...), Action{Verb: Start, Target: region}, Action{Verb: WaitHealthy}),
	}
}

func (s *Schedule) planDiskFailure() Plan {
	plan := s.planOutage(FailDisk, s.topology.Nodes)
	plan.Undo = []Action{{Verb: Kill, Target: plan.Target}, plan.Undo[0], {Verb: WaitHealthy}}
	return plan
}

// planUnsyncedLeader has the leaders send entries to one follower and fail to write them. That follower is then cut
// off, and the other two regions continue without those entries, which therefore must not have counted as committed.
func (s *Schedule) planUnsyncedLeader() Plan {
	hub, followers := s.topology.Hub, s.listOtherRegions(s.topology.Hub)
	upToDate, outdated := followers[0], followers[1]
	return Plan{
		Target: hub + " and " + upToDate, Impaired: []string{history.AllMounts}, Witnesses: s.listNodes(upToDate),
		Inject: []Action{
			{Verb: Partition, Target: getInbound(outdated)}, {Verb: FailDisk, Target: hub}, s.sleepBetween(100*time.Millisecond, 300*time.Millisecond),
			{Verb: Kill, Target: hub}, {Verb: Partition, Target: upToDate},
			// A restart discards the entries that the partition holds.
			{Verb: Kill, Target: outdated}, {Verb: Heal, Target: getInbound(outdated)}, {Verb: Start, Target: outdated}, {Verb: Start, Target: hub},
		},
		// After a longer time the follower gets a snapshot, which hides what it had applied.
		Hold: []Action{s.sleepBetween(1500*time.Millisecond, 3*time.Second)},
		Undo: []Action{{Verb: Heal, Target: upToDate}, {Verb: WaitHealthy}},
	}
}
