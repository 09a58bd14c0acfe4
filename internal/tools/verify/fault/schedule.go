// Package fault draws a seeded schedule of faults and injects it into a dev cluster.
package fault

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// Verb is what an Action does.
type Verb string

// The verbs of `kivo dev fault`.
const (
	Partition Verb = "partition"
	Delay     Verb = "delay" // by Duration
	Heal      Verb = "heal"
	Kill      Verb = "kill"
	Start     Verb = "start"
	Pause     Verb = "pause"
	Resume    Verb = "resume"
	Wipe      Verb = "wipe"
	FailDisk  Verb = "fail-disk"
	Stop      Verb = "stop"
	Snapshot  Verb = "snapshot"
	Restore   Verb = "restore"
)

// The other verbs.
const (
	Sleep        Verb = "sleep"         // waits for Duration
	Handoff      Verb = "handoff"       // moves the ownership of Path to the region Target
	TryHandoff   Verb = "try-handoff"   // starts a Handoff that another fault may interrupt, and does not wait for it
	Corrupt      Verb = "corrupt"       // flips bytes in the files of the node Target that have the extension Path
	Compare      Verb = "compare"       // has the replicas compared, and rebuilt if they differ
	Drain        Verb = "drain"         // moves all data off the node Target
	TryDrain     Verb = "try-drain"     // starts a Drain that another fault may interrupt, and does not wait for it
	Undrain      Verb = "undrain"       // lets the node Target receive data again
	WaitHealthy  Verb = "wait-healthy"  // waits until everything has three current copies
	Fill         Verb = "fill"          // writes filler files until the volume is full
	WriteGarbage Verb = "write-garbage" // writes a few filler files
	Free         Verb = "free"          // deletes the filler files
	Nest         Verb = "nest"          // runs Plan, and records it as a fault of its own
)

var undoVerbs = map[Verb]Verb{Partition: Heal, Delay: Heal, FailDisk: Start, Kill: Start, Stop: Start, Wipe: Start, Restore: Start, Pause: Resume, Drain: Undrain, TryDrain: Undrain, Fill: Free}

// Action is one step of a Plan.
type Action struct {
	Verb     Verb
	Target   string
	Path     string
	Duration time.Duration
	Seed     uint64
	Plan     *Plan
}

// Plan is one fault. It is certainly in effect during Hold.
type Plan struct {
	Kind, Target       string
	Inject, Hold, Undo []Action
	// Impaired, Isolated and IsVolumeFull are as in history.Fault.
	Impaired, Isolated []string
	IsVolumeFull       bool
	// Witnesses are nodes that run throughout, and must not find that a replica has diverged.
	Witnesses []string
	// Gap is the time without faults before this one.
	Gap time.Duration
}

// Topology lists the possible targets.
type Topology struct {
	// The name of a node or mount starts with that of its region and a hyphen.
	Regions, Nodes, Mounts []string
	// Hub is the region that leads the logs while there is no fault.
	Hub string
	// Paths are files and directories, relative to the root of the volume, whose ownership can be moved.
	Paths []string
	// CapacityBytes is the size of the volume.
	CapacityBytes uint64
}

// Schedule is an endless sequence of plans. It uses every kind once before it repeats any.
type Schedule struct {
	topology    Topology
	kinds       []string
	maxDuration time.Duration
	random      *rand.Rand
	upcoming    []string
}

const (
	drainKind      = "drain"
	drainCrashKind = "drain-crash"
	fullVolumeKind = "full-volume"
	lateWriteKind  = "late-write"
)

// checkSupport returns an error if faults of kind cannot be injected into t.
func (t Topology) checkSupport(kind string) error {
	switch {
	case planners[kind] == nil:
		return fmt.Errorf("unknown fault %q: expected %s", kind, strings.Join(ListKinds(), ", "))
	case (kind == drainKind || kind == drainCrashKind || kind == lateWriteKind) && len(t.Nodes) < 2*len(t.Regions):
		return fmt.Errorf("fault %q needs two nodes in each region", kind)
	case kind == fullVolumeKind && t.CapacityBytes > MaxFillBytes:
		return fmt.Errorf("fault %q needs a volume of at most %d bytes, and this one has %d; see kivo dev up --capacity", kind, int64(MaxFillBytes), t.CapacityBytes)
	}
	return nil
}

// planners draw the plans. None destroys saved data on the disks of more than one region.
var planners = map[string]func(*Schedule) Plan{
	"partition-region":  func(s *Schedule) Plan { return s.planIsolation(s.topology.Regions) },
	"partition-mount":   func(s *Schedule) Plan { return s.planIsolation(s.topology.Mounts) },
	"partition-node":    func(s *Schedule) Plan { return s.planOutage(Partition, s.topology.Nodes) },
	"kill-region":       func(s *Schedule) Plan { return s.planOutage(Kill, s.topology.Regions) },
	"kill-node":         func(s *Schedule) Plan { return s.planOutage(Kill, s.topology.Nodes) },
	"stop-node":         func(s *Schedule) Plan { return s.planOutage(Stop, s.topology.Nodes) },
	"stop-mount":        func(s *Schedule) Plan { return s.planMountOutage(Stop) },
	"kill-mount":        func(s *Schedule) Plan { return s.planMountOutage(Kill) },
	"pause-region":      func(s *Schedule) Plan { return s.planOutage(Pause, s.topology.Regions) },
	"pause-node":        func(s *Schedule) Plan { return s.planOutage(Pause, s.topology.Nodes) },
	"pause-mount":       func(s *Schedule) Plan { return s.planMountOutage(Pause) },
	"cut-link":          func(s *Schedule) Plan { return s.planLinkCut("-") },
	"cut-one-way":       func(s *Schedule) Plan { return s.planLinkCut(">") },
	"flap":              (*Schedule).planFlapping,
	"kill-all":          (*Schedule).planTotalOutage,
	"wipe":              (*Schedule).planWipe,
	"old-disk":          (*Schedule).planOldDisk,
	"corrupt-chunks":    (*Schedule).planChunkCorruption,
	"corrupt-tables":    (*Schedule).planTableCorruption,
	drainKind:           (*Schedule).planDrain,
	"handoff":           (*Schedule).planHandoffs,
	"handoff-crash":     (*Schedule).planHandoffCrash,
	"crash-loop":        (*Schedule).planCrashLoop,
	"repair-crash":      (*Schedule).planRepairCrash,
	drainCrashKind:      (*Schedule).planDrainCrash,
	"collection-crash":  (*Schedule).planCollectionCrash,
	"restart-survivor":  (*Schedule).planSurvivorRestart,
	fullVolumeKind:      (*Schedule).planFullVolume,
	"delay":             (*Schedule).planDelay,
	"late-reply-region": func(s *Schedule) Plan { return s.planLateReply(s.topology.Regions) },
	"late-reply-mount":  func(s *Schedule) Plan { return s.planLateReply(s.topology.Mounts) },
	lateWriteKind:       (*Schedule).planLateWrite,
	"lose-region":       (*Schedule).planRegionLoss,
	"fail-disk":         (*Schedule).planDiskFailure,
	"unsynced-leader":   (*Schedule).planUnsyncedLeader,
	"slow-hub":          (*Schedule).planSlowHub,
	"swap-crash":        (*Schedule).planSwapCrash,
	"overlap":           (*Schedule).planOverlap,
}

// ListKinds returns the names of all kinds of fault, sorted.
func ListKinds() []string { return slices.Sorted(maps.Keys(planners)) }

// NewSchedule returns the schedule of seed. If kinds is empty, it uses all that the topology allows.
// No fault is held for longer than maxDuration.
func NewSchedule(topology Topology, kinds []string, seed uint64, maxDuration time.Duration) (*Schedule, error) {
	if len(kinds) == 0 {
		kinds = slices.DeleteFunc(ListKinds(), func(kind string) bool { return topology.checkSupport(kind) != nil })
	}
	for _, kind := range kinds {
		if err := topology.checkSupport(kind); err != nil {
			return nil, err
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
