package topology

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// AllTargets makes Heal end every partition.
const AllTargets = "all"

// Host is a process in a region. Its name differs from the names of the regions.
type Host struct {
	Name   string
	Region string
}

// Partitions is the set of active partitions. A target is one of:
//
//	east         a region, cut off from the other regions
//	east-west    the link between two regions
//	east>west    one direction of a link
//	east-node-0  a host, cut off from every other host
//
// Partitions may overlap. Healing one leaves the others in force.
type Partitions struct {
	mu      sync.RWMutex
	hosts   map[string]bool
	targets map[string]bool // A link is stored as its two directions.
	changed chan struct{}
}

// NewPartitions returns a set without partitions.
func NewPartitions() *Partitions {
	return &Partitions{hosts: map[string]bool{}, targets: map[string]bool{}, changed: make(chan struct{})}
}

// AddHost makes name a valid target.
func (partitions *Partitions) AddHost(name string) {
	partitions.mu.Lock()
	defer partitions.mu.Unlock()
	partitions.hosts[name] = true
}

// Partition blocks the traffic of target. It is idempotent.
func (partitions *Partitions) Partition(target string) error { return partitions.update(target, true) }

// Heal ends the partition of target, or all partitions for AllTargets. It is idempotent.
func (partitions *Partitions) Heal(target string) error { return partitions.update(target, false) }

// ListTargets returns the active partitions, sorted.
func (partitions *Partitions) ListTargets() []string {
	partitions.mu.RLock()
	defer partitions.mu.RUnlock()
	return slices.Sorted(maps.Keys(partitions.targets))
}

// CheckPath reports whether traffic from one host to another is blocked, and
// returns a channel that is closed when any partition changes.
func (partitions *Partitions) CheckPath(from, to Host) (isBlocked bool, changed <-chan struct{}) {
	partitions.mu.RLock()
	defer partitions.mu.RUnlock()
	targets := partitions.targets
	isBlocked = len(targets) > 0 && (targets[from.Name] || targets[to.Name] ||
		from.Region != to.Region && (targets[from.Region] || targets[to.Region] || targets[from.Region+">"+to.Region]))
	return isBlocked, partitions.changed
}

func (partitions *Partitions) update(target string, isBlocked bool) error {
	partitions.mu.Lock()
	defer partitions.mu.Unlock()
	keys := []string{target}
	_, _, isDirection := parseLink(target, ">")
	switch from, to, isLink := parseLink(target, "-"); {
	case isLink:
		keys = []string{from + ">" + to, to + ">" + from}
	case target == AllTargets && !isBlocked:
		clear(partitions.targets)
	case !isDirection && !slices.Contains(Regions(), target) && !partitions.hosts[target]:
		return fmt.Errorf("unknown target %q: expected a region (east), a link (east-west), a direction (east>west), a node or a mount", target)
	}
	for _, key := range keys {
		if isBlocked {
			partitions.targets[key] = true
		} else {
			delete(partitions.targets, key)
		}
	}
	close(partitions.changed)
	partitions.changed = make(chan struct{})
	return nil
}

// WaitForPath blocks while traffic from one host to another is blocked. It returns ctx's error if ctx ends first.
func (partitions *Partitions) WaitForPath(ctx context.Context, from, to Host) error {
	for {
		isBlocked, changed := partitions.CheckPath(from, to)
		if !isBlocked {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
