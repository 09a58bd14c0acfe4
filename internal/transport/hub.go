package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// The hub changes only if the longest link exceeds the link opposite the
// current hub by both margins for hubChangeDelay.
const (
	hubAbsoluteMargin        = 2 * time.Millisecond
	hubRelativeMarginPercent = 5
	hubChangeDelay           = 2 * time.Second
)

// windowedMinimum tracks the smallest sample of the last one to two roundTripWindows.
type windowedMinimum struct {
	windowEnd         time.Duration
	current, previous time.Duration
}

// add records sample at time now, and returns the minimum.
func (minimum *windowedMinimum) add(now, sample time.Duration) time.Duration {
	if now >= minimum.windowEnd {
		minimum.windowEnd, minimum.previous, minimum.current = now+roundTripWindow, cmp.Or(minimum.current, sample), sample
	}
	minimum.current = min(minimum.current, sample)
	return min(minimum.current, minimum.previous)
}

// linkRoundTrips has the round-trip time of each link between two regions,
// indexed by the third region. 0 means that the link is down or unmeasured.
type linkRoundTrips [volume.RegionCount]time.Duration

// addView merges the nanosecond round-trip times that a node of origin measured to each region.
func (links *linkRoundTrips) addView(origin volume.Region, regionRoundTrips []int64) {
	const regionIndexSum = 0 + 1 + 2
	for index, nanoseconds := range regionRoundTrips {
		if index == int(origin) || index >= volume.RegionCount || nanoseconds <= 0 {
			continue
		}
		if link := &links[regionIndexSum-int(origin)-index]; *link == 0 || time.Duration(nanoseconds) < *link {
			*link = time.Duration(nanoseconds)
		}
	}
}

// getNearest returns the other region with the shorter link to region. A tie goes to the next region in order.
func (links *linkRoundTrips) getNearest(region volume.Region) volume.Region {
	next, last := (region+1)%volume.RegionCount, (region+2)%volume.RegionCount
	// The link to each of the two is indexed by the other.
	if links[last] <= links[next] {
		return next
	}
	return last
}

type hubChoice struct {
	region volume.Region
	epoch  uint64
}

// hubSelector chooses the hub. Hysteresis alone would let nodes with different
// histories disagree forever, so each change takes a new epoch, and nodes adopt
// the choice with the highest epoch that they receive. The zero value chooses the first region.
type hubSelector struct {
	choice hubChoice
	// lastSuitableTime is when the current choice was last not known to be worse than another.
	lastSuitableTime time.Duration
}

func (selector *hubSelector) merge(other hubChoice) {
	current := selector.choice
	isPreferred := other.epoch > current.epoch || (other.epoch == current.epoch && other.region < current.region)
	if isPreferred && other.region < volume.RegionCount {
		selector.choice = other
	}
}

func (selector *hubSelector) observe(now time.Duration, links linkRoundTrips) {
	longest, current := slices.Max(links[:]), links[selector.choice.region]
	if slices.Contains(links[:], 0) || longest-current <= max(hubAbsoluteMargin, current*hubRelativeMarginPercent/100) {
		selector.lastSuitableTime = now
	} else if now-selector.lastSuitableTime >= hubChangeDelay {
		selector.choice = hubChoice{volume.Region(slices.Index(links[:], longest)), selector.choice.epoch + 1}
		selector.lastSuitableTime = now
	}
}
