package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Network holds the round-trip time from each region to each other region.
type Network map[string]map[string]time.Duration

// ParseNetwork parses a list such as "east-west=30ms,east-europe=70ms,west-europe=80ms".
func ParseNetwork(text string) (Network, error) {
	network := make(Network)
	for link := range strings.SplitSeq(text, ",") {
		regions, value, _ := strings.Cut(link, "=")
		first, second, _ := strings.Cut(regions, "-")
		roundTrip, err := time.ParseDuration(value)
		if err != nil || roundTrip < 0 || first == "" || second == "" || first == second {
			return nil, fmt.Errorf("round-trip time is %q: expected REGION-REGION=DURATION", link)
		}
		network.AddLink(first, second, roundTrip)
	}
	return network, nil
}

// AddLink sets the round-trip time between two regions.
func (n Network) AddLink(first, second string, roundTrip time.Duration) {
	for from, to := range map[string]string{first: second, second: first} {
		if n[from] == nil {
			n[from] = make(map[string]time.Duration)
		}
		n[from][to] = roundTrip
	}
}

func (n Network) listRegions() []string { return slices.Sorted(maps.Keys(n)) }

// findHub returns the region opposite the longest link.
func (n Network) findHub() string {
	return slices.MinFunc(n.listRegions(), func(a, b string) int {
		return int(slices.Max(slices.Collect(maps.Values(n[a]))) - slices.Max(slices.Collect(maps.Values(n[b]))))
	})
}

// getSharedCommitDelay returns the time until every region has confirmed an entry of region, which travels through the hub.
func (n Network) getSharedCommitDelay(region string) (delay time.Duration) {
	hub := n.findHub()
	for _, holder := range n.listRegions() {
		delay = max(delay, (n[region][hub]+n[hub][holder]+n[holder][region])/2)
	}
	return delay
}

// floor counts the cross-region round trips that an operation cannot avoid.
type floor struct {
	// commitCount commits each cost the round trip to the nearest other region.
	commitCount int
	// isShared is set in a directory that all regions use. They hold read leases there, and so confirm each commit.
	isShared bool
	// isCreate adds a commit under O_EXCL. In a shared directory the create and the data always commit in turn.
	isCreate bool
}

func (f floor) compute(config *Config, region string) time.Duration {
	commitDelay := slices.Min(slices.Collect(maps.Values(config.Network[region])))
	confirmationDelay := commitDelay
	// Only the kernel must look a name up first, which is what makes a region hold the directory.
	isShared := f.isShared && (config.Targets[0].MountPath != "" || config.MountDirectory != "")
	if isShared {
		confirmationDelay = config.Network.getSharedCommitDelay(region)
	}
	delay := time.Duration(f.commitCount) * confirmationDelay
	switch {
	case f.isCreate && config.IsExclusive:
		return delay + confirmationDelay
	case f.isCreate && isShared:
		return max(delay, 2*commitDelay)
	}
	return delay
}
