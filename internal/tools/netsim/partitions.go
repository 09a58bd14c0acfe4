package netsim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// AllTargets makes Heal end every partition and delay.
	AllTargets = "all"
	// AnyHost is the side of a direction that matches every host.
	AnyHost = "*"
	// MaxDelay is the longest delay of a target.
	MaxDelay = time.Minute
)

// Host is a process in a region. Its name differs from the names of the regions.
type Host struct {
	Name   string
	Region string
}

// Partitions is the set of active partitions and delays. A target is one of:
//
//	east         a region, cut off from the other regions
//	east-west    the link between two regions
//	east-node-0  a host, cut off from every other host
//	east>west    one direction; each side is a region, a host or AnyHost
//
// A region matches only the traffic that crosses its border. Partitions may overlap. Healing one leaves the others in force.
type Partitions struct {
	mu    sync.RWMutex
	hosts map[string]bool
	// blocked and delays store a link as its two directions.
	blocked map[string]bool
	delays  map[string]time.Duration
	changed chan struct{}
}

// NewPartitions returns a set without partitions.
func NewPartitions() *Partitions {
	return &Partitions{hosts: map[string]bool{}, blocked: map[string]bool{}, delays: map[string]time.Duration{}, changed: make(chan struct{})}
}

// AddHost makes name a valid target.
func (partitions *Partitions) AddHost(name string) {
	partitions.mu.Lock()
	defer partitions.mu.Unlock()
	partitions.hosts[name] = true
}

// Partition blocks the traffic of target. It is idempotent.
func (partitions *Partitions) Partition(target string) error {
	return partitions.update(target, func(key string) { partitions.blocked[key] = true })
}

// Delay adds delay to the traffic that target sends or receives from now on. Where delays overlap, the longest applies.
func (partitions *Partitions) Delay(target string, delay time.Duration) error {
	if delay <= 0 || delay > MaxDelay {
		return fmt.Errorf("the delay is %v: expected more than 0s and at most %v", delay, MaxDelay)
	}
	return partitions.update(target, func(key string) { partitions.delays[key] = delay })
}

// Heal ends the partition and the delay of target, or all of them for AllTargets. It is idempotent.
func (partitions *Partitions) Heal(target string) error {
	if target == AllTargets {
		partitions.change(func() {
			clear(partitions.blocked)
			clear(partitions.delays)
		})
		return nil
	}
	return partitions.update(target, func(key string) {
		delete(partitions.blocked, key)
		delete(partitions.delays, key)
	})
}

// ListTargets returns the active partitions and delays, sorted.
func (partitions *Partitions) ListTargets() []string {
	partitions.mu.RLock()
	defer partitions.mu.RUnlock()
	targets := slices.Collect(maps.Keys(partitions.blocked))
	for target, delay := range partitions.delays {
		targets = append(targets, fmt.Sprintf("%s (delayed %v)", target, delay))
	}
	slices.Sort(targets)
	return targets
}

// CheckPath reports whether traffic from one host to another is blocked, and
// returns a channel that is closed when any partition changes.
func (partitions *Partitions) CheckPath(from, to Host) (isBlocked bool, changed <-chan struct{}) {
	partitions.mu.RLock()
	defer partitions.mu.RUnlock()
	for target := range partitions.blocked {
		isBlocked = isBlocked || matchesPath(target, from, to)
	}
	return isBlocked, partitions.changed
}

// GetDelay returns the delay that Delay adds to the traffic from one host to another.
func (partitions *Partitions) GetDelay(from, to Host) (longest time.Duration) {
	partitions.mu.RLock()
	defer partitions.mu.RUnlock()
	for target, delay := range partitions.delays {
		if matchesPath(target, from, to) {
			longest = max(longest, delay)
		}
	}
	return longest
}

func matchesPath(target string, from, to Host) bool {
	matches := func(name string, host Host) bool {
		return name == AnyHost || name == host.Name || name == host.Region && from.Region != to.Region
	}
	if source, destination, isDirection := strings.Cut(target, ">"); isDirection {
		return matches(source, from) && matches(destination, to)
	}
	return matches(target, from) || matches(target, to)
}

// update calls apply for each key of target.
func (partitions *Partitions) update(target string, apply func(key string)) (err error) {
	partitions.change(func() {
		isKnown := func(name string) bool { return partitions.hosts[name] || slices.Contains(Regions(), name) }
		source, destination, _ := strings.Cut(target, ">")
		isDirection := source != destination && (source == AnyHost || isKnown(source)) && (destination == AnyHost || isKnown(destination))
		switch from, to, isLink := parseLink(target); {
		case isLink:
			apply(from + ">" + to)
			apply(to + ">" + from)
		case isDirection || isKnown(target):
			apply(target)
		default:
			err = fmt.Errorf("unknown target %q: expected a region (east), a link (east-west), a node, a mount, or a direction (east>west, east-0>*)", target)
		}
	})
	return err
}

func (partitions *Partitions) change(apply func()) {
	partitions.mu.Lock()
	defer partitions.mu.Unlock()
	apply()
	close(partitions.changed)
	partitions.changed = make(chan struct{})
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
