package ownership

import "github.com/kivane/kivo/internal/volume"

const (
	// baseWindow is the number of buckets of evidence for a subtree that has not moved recently.
	baseWindow = 8
	// minWriteCount is the fewest writes that can show dominance. A window grows until it has them.
	minWriteCount = 8
	// minSharedWriteCount replaces it below a shared parent, where many small directories would look dominated by chance.
	minSharedWriteCount = 16
	// minMixedWriteCount is the fewest writes that can show that no region dominates.
	minMixedWriteCount = 48

	// A region dominates with dominantPercent of a window and majorityPercent of both its halves.
	dominantPercent, majorityPercent = 80, 60
	// Traffic is mixed if no region has mixedPercent of a window or mixedHalfPercent of either half.
	// While the work moves from one region to another, one half is still pure.
	mixedPercent, mixedHalfPercent = 70, 75
)

// trafficClass is what a subtree's traffic says about its assigned region. It may say nothing.
type trafficClass struct {
	isDominated, isMixed bool
	// region is the dominant one, and window the number of buckets that showed it.
	region volume.Region
	window int
}

// getWindow returns the buckets of evidence that a subtree needs after moveCount recent moves.
func getWindow(moveCount int) int {
	return min(baseWindow<<min(max(moveCount-1, 0), 3), historyLength)
}

func classifyTraffic(series *trafficHistory, minWindow int, minCount int32) trafficClass {
	if newer, older, window, isSustained := splitWindow(series, minWindow, minCount); isSustained {
		whole := series.sum(0, window)
		region := whole.getTop()
		if whole.hasShare(region, dominantPercent) && newer.hasShare(region, majorityPercent) && older.hasShare(region, majorityPercent) {
			return trafficClass{isDominated: true, region: region, window: window}
		}
	}
	if newer, older, window, isSustained := splitWindow(series, minWindow, minMixedWriteCount); isSustained {
		whole, latest := series.sum(0, window), series.sum(0, minWindow)
		if !whole.hasShare(whole.getTop(), mixedPercent) && !latest.hasShare(latest.getTop(), dominantPercent) &&
			!newer.hasShare(newer.getTop(), mixedHalfPercent) && !older.hasShare(older.getTop(), mixedHalfPercent) {
			return trafficClass{isMixed: true, window: window}
		}
	}
	return trafficClass{}
}

// splitWindow returns the halves of the shortest window with minCount writes.
// isSustained means that the writes span it, so they are not one burst.
func splitWindow(series *trafficHistory, minWindow int, minCount int32) (newer, older Counts, window int, isSustained bool) {
	for window = minWindow; window <= historyLength; window += 2 {
		if whole := series.sum(0, window); whole.GetTotal() >= minCount {
			newer, older = series.sum(0, window/2), series.sum(window/2, window)
			oldest := series.sum(window-window/4, window)
			return newer, older, window, newer.GetTotal() > 0 && oldest.GetTotal() > 0
		}
	}
	return newer, older, 0, false
}
