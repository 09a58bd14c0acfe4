package membership

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// After a check, the next one waits for checkPauseFactor times its duration, and at least minCheckPause.
const (
	checkPauseFactor = 4
	minCheckPause    = 10 * time.Second
)

// lastCopyVerifier decides which placement groups may leave a lost node while another of their nodes is lost or refilling. Those two
// regions may have acknowledged a chunk by themselves, and no store can tell. So the remaining copies are compared with the references of all shards.
type lastCopyVerifier struct {
	findIncompleteGroups func(ctx context.Context, groups map[uint32]volume.RegionSet) (isIncomplete map[uint32]bool, _ error)
	logger               *slog.Logger
	checks               sync.WaitGroup

	mu sync.Mutex
	// checking and verified hold results of listLastCopies. checking is nil between checks.
	// A group leaves both as soon as it is no candidate with those survivors.
	checking, verified map[uint32]survivorSet
	nextCheckTime      time.Time
}

// survivorSet identifies the nodes of a placement group that are not lost.
type survivorSet struct {
	placementVersion uint64
	regions          volume.RegionSet
}

// listLastCopies returns the groups whose survivors are reachable, and are either one node that has lost no data, or two of which one may have.
func listLastCopies(clusterMap *clusterpb.ClusterMap, observations map[uint32]observation) map[uint32]survivorSet {
	plan, candidates := &planner{current: clusterMap, next: clusterMap, observations: observations}, make(map[uint32]survivorSet)
	isUnreachable := func(node uint32) bool { return !plan.isReachable(node) }
	mayLackChunks := func(node uint32) bool {
		report := observations[node].report
		return !report.IsComplete || report.RefillingPlacementGroupCount > 0
	}
	for group, placement := range clusterMap.PlacementGroups {
		survivors := slices.DeleteFunc(slices.Clone(placement.Nodes), plan.isLost)
		if slices.ContainsFunc(survivors, isUnreachable) {
			continue
		}
		if len(survivors) == 1 && !mayLackChunks(survivors[0]) || len(survivors) == 2 && slices.ContainsFunc(survivors, mayLackChunks) {
			candidate := survivorSet{placementVersion: slices.Max(placement.SinceVersions)}
			for _, node := range survivors {
				candidate.regions = candidate.regions.With(volume.Region(slices.Index(placement.Nodes, node)))
			}
			candidates[uint32(group)] = candidate
		}
	}
	return candidates
}

// verifyGroups takes each round's result of listLastCopies, and returns the groups whose last copy is complete. It checks the others in the background.
func (verifier *lastCopyVerifier) verifyGroups(ctx context.Context, candidates map[uint32]survivorSet) []uint32 {
	verifier.mu.Lock()
	defer verifier.mu.Unlock()
	isOutdated := func(group uint32, survivors survivorSet) bool { return candidates[group] != survivors }
	maps.DeleteFunc(verifier.checking, isOutdated)
	maps.DeleteFunc(verifier.verified, isOutdated)
	if verifier.checking == nil && len(candidates) > len(verifier.verified) && !time.Now().Before(verifier.nextCheckTime) {
		verifier.checking = maps.Clone(candidates)
		groups := make(map[uint32]volume.RegionSet)
		for group, survivors := range candidates {
			groups[group] = survivors.regions
		}
		verifier.checks.Go(func() { verifier.runCheck(ctx, groups) })
	}
	return slices.Sorted(maps.Keys(verifier.verified))
}

func (verifier *lastCopyVerifier) runCheck(ctx context.Context, groups map[uint32]volume.RegionSet) {
	start := time.Now()
	isIncomplete, err := verifier.findIncompleteGroups(ctx, groups)
	if err != nil || len(isIncomplete) > 0 {
		verifier.logger.Warn("placement groups stay on lost nodes", "groups_with_missing_chunks", len(isIncomplete), "error", err)
	}
	verifier.mu.Lock()
	defer verifier.mu.Unlock()
	if err == nil {
		maps.DeleteFunc(verifier.checking, func(group uint32, _ survivorSet) bool { return isIncomplete[group] })
		verifier.verified = verifier.checking
	}
	verifier.checking, verifier.nextCheckTime = nil, time.Now().Add(max(minCheckPause, checkPauseFactor*time.Since(start)))
}
