package membership

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/clusterpb"
)

// After a check, the next one waits for checkPauseFactor times its duration, and at least minCheckPause.
const (
	checkPauseFactor = 4
	minCheckPause    = 10 * time.Second
)

// lastCopyVerifier decides which placement groups may leave two lost nodes. Those two may have acknowledged
// a chunk by themselves, and no store can tell. So the last copy is compared with the references of all shards.
type lastCopyVerifier struct {
	findIncompleteGroups func(ctx context.Context, groups []uint32) (isIncomplete map[uint32]bool, _ error)
	logger               *slog.Logger
	checks               sync.WaitGroup

	mu sync.Mutex
	// checking and verified map a group to the version of its placement. checking is nil between checks.
	// A group leaves both as soon as it is no candidate under that version.
	checking, verified map[uint32]uint64
	nextCheckTime      time.Time
}

// listLastCopies returns the placement version of each group with two lost nodes, unless its third node is down or may have lost data.
func listLastCopies(clusterMap *clusterpb.ClusterMap, observations map[uint32]observation) map[uint32]uint64 {
	plan, candidates := &planner{current: clusterMap, next: clusterMap, observations: observations}, make(map[uint32]uint64)
	for group, placement := range clusterMap.PlacementGroups {
		survivors := slices.DeleteFunc(slices.Clone(placement.Nodes), plan.isLost)
		if len(survivors) == 1 && plan.isReachable(survivors[0]) && observations[survivors[0]].report.RefillingPlacementGroupCount == 0 {
			candidates[uint32(group)] = slices.Max(placement.SinceVersions)
		}
	}
	return candidates
}

// verifyGroups takes each round's result of listLastCopies, and returns the groups whose last copy is complete. It checks the others in the background.
func (verifier *lastCopyVerifier) verifyGroups(ctx context.Context, candidates map[uint32]uint64) []uint32 {
	verifier.mu.Lock()
	defer verifier.mu.Unlock()
	isOutdated := func(group uint32, version uint64) bool { return candidates[group] != version }
	maps.DeleteFunc(verifier.checking, isOutdated)
	maps.DeleteFunc(verifier.verified, isOutdated)
	if verifier.checking == nil && len(candidates) > len(verifier.verified) && !time.Now().Before(verifier.nextCheckTime) {
		verifier.checking = maps.Clone(candidates)
		groups := slices.Sorted(maps.Keys(candidates))
		verifier.checks.Go(func() { verifier.runCheck(ctx, groups) })
	}
	return slices.Sorted(maps.Keys(verifier.verified))
}

func (verifier *lastCopyVerifier) runCheck(ctx context.Context, groups []uint32) {
	start := time.Now()
	isIncomplete, err := verifier.findIncompleteGroups(ctx, groups)
	if err != nil || len(isIncomplete) > 0 {
		verifier.logger.Warn("placement groups stay on two lost nodes", "groups_with_missing_chunks", len(isIncomplete), "error", err)
	}
	verifier.mu.Lock()
	defer verifier.mu.Unlock()
	if err == nil {
		maps.DeleteFunc(verifier.checking, func(group uint32, _ uint64) bool { return isIncomplete[group] })
		verifier.verified = verifier.checking
	}
	verifier.checking, verifier.nextCheckTime = nil, time.Now().Add(max(minCheckPause, checkPauseFactor*time.Since(start)))
}
