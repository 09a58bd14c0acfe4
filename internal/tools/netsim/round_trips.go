// Package netsim models the delays and partitions of a simulated three-region network.
package netsim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// MaxRoundTrip is the longest simulated round-trip time.
const MaxRoundTrip = time.Second

// Regions returns the names of the simulated regions.
func Regions() []string { return []string{"east", "west", "europe"} }

// RoundTrips is a symmetric matrix of round-trip times, indexed like Regions. It is a flag value.
type RoundTrips [volume.RegionCount][volume.RegionCount]time.Duration

// DefaultRoundTrips returns east-west=30ms,east-europe=70ms,west-europe=80ms.
func DefaultRoundTrips() RoundTrips {
	const eastWest, eastEurope, westEurope = 30 * time.Millisecond, 70 * time.Millisecond, 80 * time.Millisecond
	return RoundTrips{{0, eastWest, eastEurope}, {eastWest, 0, westEurope}, {eastEurope, westEurope, 0}}
}

// Get returns the round-trip time between two of Regions.
func (roundTrips RoundTrips) Get(from, to string) time.Duration {
	return roundTrips[slices.Index(Regions(), from)][slices.Index(Regions(), to)]
}

// FindHub returns the region opposite the longest link.
func (roundTrips RoundTrips) FindHub() string {
	getOpposite := func(region int) time.Duration {
		return roundTrips[(region+1)%volume.RegionCount][(region+2)%volume.RegionCount]
	}
	hub := 0
	for region := range roundTrips {
		if getOpposite(region) > getOpposite(hub) {
			hub = region
		}
	}
	return Regions()[hub]
}

// Set changes the links that text names, in the format of String.
func (roundTrips *RoundTrips) Set(text string) error {
	for entry := range strings.SplitSeq(text, ",") {
		link, value, _ := strings.Cut(strings.TrimSpace(entry), "=")
		from, to, isLink := parseLink(link)
		if !isLink {
			return fmt.Errorf("unknown link %q: expected east-west, east-europe or west-europe", link)
		}
		roundTrip, err := time.ParseDuration(value)
		if err != nil || roundTrip < 0 || roundTrip > MaxRoundTrip {
			return fmt.Errorf("round-trip time of %s is %q: expected a duration from 0ms to %s", link, value, MaxRoundTrip)
		}
		row, column := slices.Index(Regions(), from), slices.Index(Regions(), to)
		roundTrips[row][column], roundTrips[column][row] = roundTrip, roundTrip
	}
	return nil
}

func (roundTrips RoundTrips) String() string {
	var entries []string
	for index, from := range Regions() {
		for _, to := range Regions()[index+1:] {
			entries = append(entries, fmt.Sprintf("%s-%s=%s", from, to, roundTrips.Get(from, to)))
		}
	}
	return strings.Join(entries, ",")
}

// Type names the flag type in help output.
func (RoundTrips) Type() string { return "links" }

// MarshalText implements encoding.TextMarshaler.
func (roundTrips RoundTrips) MarshalText() ([]byte, error) { return []byte(roundTrips.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (roundTrips *RoundTrips) UnmarshalText(text []byte) error { return roundTrips.Set(string(text)) }

// parseLink splits text into two different regions.
func parseLink(text string) (from, to string, isLink bool) {
	from, to, _ = strings.Cut(text, "-")
	return from, to, from != to && slices.Contains(Regions(), from) && slices.Contains(Regions(), to)
}
