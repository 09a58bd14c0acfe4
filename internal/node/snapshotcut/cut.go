package snapshotcut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// stepTimeout bounds a query, a stage of the freeze and a seal. It does not bound the pause of changes: each shard ends its own freeze.
	stepTimeout = 2 * time.Second
	// uploadPollInterval is the time between two queries of a shard that has pending Writes.
	uploadPollInterval = 20 * time.Millisecond
)

// Executor applies command in a shard at least once. It returns the command's errno as an error.
type Executor func(ctx context.Context, shard volume.ShardID, command *metapb.SnapshotCommand) (*metapb.SnapshotResult, error)

// Shards is the access to all shards of a volume.
type Shards struct {
	Count   int
	Execute Executor
}

func (shards Shards) listShards() []volume.ShardID {
	all := make([]volume.ShardID, shards.Count)
	for index := range all {
		all[index] = volume.ShardID(index)
	}
	return all
}

// runStep calls run for each of selected concurrently, and returns the error of the first that failed.
func runStep(ctx context.Context, selected []volume.ShardID, run func(context.Context, volume.ShardID) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	failures := make([]error, len(selected))
	var commands sync.WaitGroup
	for index, shard := range selected {
		commands.Go(func() { failures[index] = run(ctx, shard) })
	}
	commands.Wait()
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil }); index >= 0 {
		return fmt.Errorf("shard %d: %w", selected[index], failures[index])
	}
	return nil
}

// executeInEveryShard returns the results in order of shard, or the error of the lowest shard that failed.
func (shards Shards) executeInEveryShard(
	ctx context.Context, newCommand func(volume.ShardID) *metapb.SnapshotCommand,
) ([]*metapb.SnapshotResult, error) {
	results := make([]*metapb.SnapshotResult, shards.Count)
	err := runStep(ctx, shards.listShards(), func(ctx context.Context, shard volume.ShardID) (err error) {
		results[shard], err = shards.Execute(ctx, shard, newCommand(shard))
		return err
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

// Plan is what a cut needs to know of the shards.
type Plan struct {
	// HighestNumber is the highest that any shard has seen.
	HighestNumber uint64
	// latencies holds the time that each shard took to answer. It is empty if they are unknown.
	latencies map[volume.ShardID]time.Duration
}

// PlanCut commits a query in every shard. It precedes each cut, so that no shard is frozen while another cannot commit.
func (shards Shards) PlanCut(ctx context.Context) (Plan, error) {
	plan, startTime := Plan{latencies: map[volume.ShardID]time.Duration{}}, time.Now()
	var mu sync.Mutex
	err := runStep(ctx, shards.listShards(), func(ctx context.Context, shard volume.ShardID) error {
		result, err := shards.Execute(ctx, shard, &metapb.SnapshotCommand{Id: &metapb.SnapshotID{}})
		mu.Lock()
		defer mu.Unlock()
		plan.HighestNumber, plan.latencies[shard] = max(plan.HighestNumber, result.GetHighestNumber()), time.Since(startTime)
		return err
	})
	return plan, err
}

// listStages groups shards by latency, slowest first. Each stage is frozen after the previous one, so no frozen shard waits for a
// much slower one. The slow ones can wait: a freeze lasts a number of lease renewals, each of which takes a commit of its own shard.
func (plan Plan) listStages(shards []volume.ShardID) (stages [][]volume.ShardID) {
	for len(shards) > 0 {
		slowest := slices.MaxFunc(shards, func(left, right volume.ShardID) int { return cmp.Compare(plan.latencies[left], plan.latencies[right]) })
		var stage, faster []volume.ShardID
		for _, shard := range shards {
			if plan.latencies[slowest] > max(2*plan.latencies[shard], volume.LeaseRenewalInterval) {
				faster = append(faster, shard)
			} else {
				stage = append(stage, shard)
			}
		}
		stages, shards = append(stages, stage), faster
	}
	return stages
}

// GetRetainedSizes returns the sums of SnapshotStatus.RetainedSize by snapshot number.
func (shards Shards) GetRetainedSizes(ctx context.Context) (map[uint64]uint64, error) {
	results, err := shards.executeInEveryShard(ctx, func(volume.ShardID) *metapb.SnapshotCommand { return &metapb.SnapshotCommand{} })
	sizes := map[uint64]uint64{}
	for _, result := range results {
		for _, status := range result.GetSnapshots() {
			sizes[status.GetSnapshot().GetId().GetNumber()] += status.RetainedSize
		}
	}
	return sizes, err
}

// Totals are the sums of the shards' counters in a snapshot.
type Totals struct{ InodeCount, ByteCount uint64 }

// Cut freezes and then seals every shard. It must be called at most once for a number, and after an error the snapshot must be deleted.
func (shards Shards) Cut(ctx context.Context, id *metapb.SnapshotID, plan Plan) (totals Totals, err error) {
	reports := make([]*metapb.SnapshotResult, shards.Count)
	for _, stage := range plan.listStages(shards.listShards()) {
		err := runStep(ctx, stage, func(ctx context.Context, shard volume.ShardID) (err error) {
			reports[shard], err = shards.Execute(ctx, shard, &metapb.SnapshotCommand{Id: id, Kind: &metapb.SnapshotCommand_Freeze{Freeze: &metapb.Freeze{}}})
			return err
		})
		if err != nil {
			return totals, fmt.Errorf("freeze %w", err)
		}
	}
	seals := planSeals(reports)
	results, err := shards.executeInEveryShard(ctx, func(shard volume.ShardID) *metapb.SnapshotCommand {
		return &metapb.SnapshotCommand{Id: id, Kind: &metapb.SnapshotCommand_Seal{Seal: seals[shard]}}
	})
	if err != nil {
		return totals, fmt.Errorf("seal %w", err)
	}
	for _, result := range results {
		for _, status := range result.GetSnapshots() {
			totals.InodeCount += status.GetSnapshot().GetInodeCount()
			totals.ByteCount += status.GetSnapshot().GetByteCount()
		}
	}
	return totals, nil
}

// planSeals lists, for each shard, its intents that every participant has reported as prepared or committed.
func planSeals(reports []*metapb.SnapshotResult) []*metapb.Seal {
	type report struct {
		shard           uint32
		session, number uint64
	}
	isReported := map[report]bool{}
	for shard, result := range reports {
		for _, intent := range result.GetIntents() {
			isReported[report{uint32(shard), intent.Id.GetSession(), intent.Id.GetNumber()}] = true
		}
		for _, id := range result.GetCommittedTransactions() {
			isReported[report{uint32(shard), id.GetSession(), id.GetNumber()}] = true
		}
	}
	seals := make([]*metapb.Seal, len(reports))
	for shard, result := range reports {
		seals[shard] = &metapb.Seal{}
		for _, intent := range result.GetIntents() {
			isMissing := func(participant uint32) bool {
				return !isReported[report{participant, intent.Id.GetSession(), intent.Id.GetNumber()}]
			}
			if !slices.ContainsFunc(intent.Participants, isMissing) {
				seals[shard].CommittedTransactions = append(seals[shard].CommittedTransactions, intent.Id)
			}
		}
	}
	return seals
}

// ErrAbsent means that a shard does not keep a sealed snapshot.
var ErrAbsent = errors.New("the shard does not keep the snapshot")

// WaitForUploads returns once no rollback in shard can change a sealed snapshot.
func (shards Shards) WaitForUploads(ctx context.Context, shard volume.ShardID, id *metapb.SnapshotID) error {
	for {
		result, err := shards.Execute(ctx, shard, &metapb.SnapshotCommand{Id: id})
		switch {
		case err != nil:
			return err
		case len(result.GetSnapshots()) == 0:
			return ErrAbsent
		case !result.Snapshots[0].HasPendingWrites:
			return nil
		}
		if err := wait.Sleep(ctx, uploadPollInterval); err != nil {
			return err
		}
	}
}

// Delete returns once shard has nothing of a snapshot, and refuses its freeze. After an error, the next call continues.
func (shards Shards) Delete(ctx context.Context, shard volume.ShardID, id *metapb.SnapshotID) error {
	for {
		command := &metapb.SnapshotCommand{Id: id, Kind: &metapb.SnapshotCommand_DeletionStep{DeletionStep: &metapb.DeletionStep{}}}
		if result, err := shards.Execute(ctx, shard, command); err != nil || result.GetIsDeleted() {
			return err
		}
	}
}
