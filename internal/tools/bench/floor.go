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

// floor counts the cross-region round trips that an operation cannot avoid.
type floor struct {
	// commitCount commits each cost the round trip to the nearest other region.
	commitCount int
	// sharedLookupCount lookups in a directory that the hub owns each cost the round trip to the hub.
	sharedLookupCount int
	// isCreate adds a commit under O_EXCL.
	isCreate bool
}

func (f floor) compute(config *Config, region string) time.Duration {
	if f.isCreate && config.IsExclusive {
		f.commitCount++
	}
	if config.Targets[0].MountPath == "" && config.MountDirectory == "" {
		f.sharedLookupCount = 0 // Only the kernel must look a name up first.
	}
	links := config.Network[region]
	return time.Duration(f.commitCount)*slices.Min(slices.Collect(maps.Values(links))) +
		time.Duration(f.sharedLookupCount)*links[config.Network.findHub()]
}
