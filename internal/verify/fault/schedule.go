// Package fault draws a seeded schedule of faults and injects it into a dev cluster.
package fault

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kivane/kivo/internal/verify/history"
)

// Verb is what an Action does.
type Verb string

// The verbs of `kivo dev fault`.
const (
	Partition Verb = "partition"
	Heal      Verb = "heal"
	Kill      Verb = "kill"
	Start     Verb = "start"
	Pause     Verb = "pause"
	Resume    Verb = "resume"
	Wipe      Verb = "wipe"
	Stop      Verb = "stop"
	Snapshot  Verb = "snapshot"
	Restore   Verb = "restore"
)

// The other verbs.
const (
	Sleep       Verb = "sleep"        // waits for Duration
	Handoff     Verb = "handoff"      // moves the ownership of Path to the region Target
	TryHandoff  Verb = "try-handoff"  // starts a Handoff that another fault may interrupt, and does not wait for it
	Corrupt     Verb = "corrupt"      // flips bytes in the files of the node Target that have the extension Path
	Compare     Verb = "compare"      // has the replicas compared, and rebuilt if they differ
	Drain       Verb = "drain"        // moves all data off the node Target
	Undrain     Verb = "undrain"      // lets the node Target receive data again
	WaitHealthy Verb = "wait-healthy" // waits until everything has three current copies
)

var undoVerbs = map[Verb]Verb{Partition: Heal, Kill: Start, Stop: Start, Wipe: Start, Restore: Start, Pause: Resume, Drain: Undrain}

// Action is one step of a Plan.
type Action struct {
	Verb     Verb
	Target   string
	Path     string
	Duration time.Duration
	Seed     uint64
}

// Plan is one fault. It is certainly in effect during Hold.
type Plan struct {
	Kind, Target       string
	Inject, Hold, Undo []Action
	// Impaired and Isolated are as in history.Fault.
	Impaired, Isolated []string
	// Gap is the time without faults before this one.
	Gap time.Duration
}

// Topology lists the possible targets.
type Topology struct {
	Regions, Nodes, Mounts []string
	// Paths are files and directories, relative to the root of the volume, whose ownership can be moved.
	Paths []string
}

// Schedule is an endless sequence of plans. It uses every kind once before it repeats any.
type Schedule struct {
	topology    Topology
	kinds       []string
	maxDuration time.Duration
	random      *rand.Rand
	upcoming    []string
}

// drainKind needs a second node in the region.
const drainKind = "drain"

// planners draw the plans. None takes more from the cluster than one region,
// except kill-all, which leaves every disk intact.
var planners = map[string]func(*Schedule) Plan{
	"partition-region": func(s *Schedule) Plan { return s.planIsolation(s.topology.Regions) },
	"partition-mount":  func(s *Schedule) Plan { return s.planIsolation(s.topology.Mounts) },
	"partition-node":   func(s *Schedule) Plan { return s.planOutage(Partition, s.topology.Nodes) },
	"kill-region":      func(s *Schedule) Plan { return s.planOutage(Kill, s.topology.Regions) },
	"kill-node":        func(s *Schedule) Plan { return s.planOutage(Kill, s.topology.Nodes) },
	"stop-node":        func(s *Schedule) Plan { return s.planOutage(Stop, s.topology.Nodes) },
	"stop-mount":       func(s *Schedule) Plan { return s.planMountOutage(Stop) },
	"kill-mount":       func(s *Schedule) Plan { return s.planMountOutage(Kill) },
	"pause-region":     func(s *Schedule) Plan { return s.planOutage(Pause, s.topology.Regions) },
	"pause-node":       func(s *Schedule) Plan { return s.planOutage(Pause, s.topology.Nodes) },
	"pause-mount":      func(s *Schedule) Plan { return s.planMountOutage(Pause) },
	"cut-link":         func(s *Schedule) Plan { return s.planLinkCut("-") },
	"cut-one-way":      func(s *Schedule) Plan { return s.planLinkCut(">") },
	"flap":             (*Schedule).planFlapping,
	"kill-all":         (*Schedule).planTotalOutage,
	"wipe":             (*Schedule).planWipe,
	"old-disk":         (*Schedule).planOldDisk,
	"corrupt-chunks":   (*Schedule).planChunkCorruption,
	"corrupt-tables":   (*Schedule).planTableCorruption,
	drainKind:          (*Schedule).planDrain,
	"handoff":          (*Schedule).planHandoffs,
	"handoff-crash":    (*Schedule).planHandoffCrash,
	"crash-loop":       (*Schedule).planCrashLoop,
	"overlap":          (*Schedule).planOverlap,
}

// ListKinds returns the names of all kinds of fault, sorted.
func ListKinds() []string { return slices.Sorted(maps.Keys(planners)) }

// NewSchedule returns the schedule of seed. If kinds is empty, it uses all that the topology allows.
// No fault is held for longer than maxDuration.
func NewSchedule(topology Topology, kinds []string, seed uint64, maxDuration time.Duration) (*Schedule, error) {
	canDrain := len(topology.Nodes) >= 2*len(topology.Regions)
	if len(kinds) == 0 {
		kinds = slices.DeleteFunc(ListKinds(), func(kind string) bool { return kind == drainKind && !canDrain })
	}
	for _, kind := range kinds {
		if kind == drainKind && !canDrain {
			return nil, fmt.Errorf("fault %q needs two nodes in each region", kind)
		}
		if planners[kind] == nil {
			return nil, fmt.Errorf("unknown fault %q: expected %s", kind, strings.Join(ListKinds(), ", "))
		}
	}
	return &Schedule{topology: topology, kinds: kinds, maxDuration: maxDuration, random: rand.New(rand.NewPCG(seed, 0))}, nil
}

// DrawPlan returns the next plan.
func (s *Schedule) DrawPlan() Plan {
	if len(s.upcoming) == 0 {
		s.upcoming = shuffle(s, s.kinds)
	}
	kind := s.upcoming[0]
	s.upcoming = s.upcoming[1:]
	plan := planners[kind](s)
	plan.Kind, plan.Gap = kind, s.drawBetween(time.Second, 8*time.Second)
	return plan
}

func shuffle[T any](s *Schedule, options []T) []T {
	shuffled := slices.Clone(options)
	s.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

func chooseOne[T any](s *Schedule, options ...T) T { return options[s.random.IntN(len(options))] }

func (s *Schedule) drawBetween(low, high time.Duration) time.Duration {
	return min(s.maxDuration, low+time.Duration(s.random.Int64N(int64(high-low)))).Round(time.Millisecond)
}

// drawSleep draws a time around the lease term, around the session term, or past the promised recovery time.
func (s *Schedule) drawSleep() Action {
	seconds := chooseOne(s, [][2]int{{1, 5}, {1, 5}, {5, 13}, {5, 13}, {13, 20}, {13, 20}, {33, 36}}...)
	return Action{Verb: Sleep, Duration: s.drawBetween(time.Duration(seconds[0])*time.Second, time.Duration(seconds[1])*time.Second)}
}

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
// damage. It starts the node twice, as a service manager would after the node has found it.
func (s *Schedule) planTableCorruption() Plan {
	plan := s.planOutage(Stop, s.topology.Nodes)
	plan.Hold = []Action{{Verb: Corrupt, Target: plan.Target, Path: ".sst", Seed: s.random.Uint64()}}
	start := plan.Undo[0]
	plan.Undo = []Action{start, {Verb: Sleep, Duration: s.drawBetween(4*time.Second, 6*time.Second)}, {Verb: Compare}, start, {Verb: WaitHealthy}}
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
