package snapshotcut

import (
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
	// stepTimeout bounds a query, a freeze and a seal. A shard's freeze ends earlier.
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

// executeInEveryShard returns the results in order of shard, or the error of the lowest shard that failed.
func (shards Shards) executeInEveryShard(
	ctx context.Context, newCommand func(volume.ShardID) *metapb.SnapshotCommand,
) ([]*metapb.SnapshotResult, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	results, failures := make([]*metapb.SnapshotResult, shards.Count), make([]error, shards.Count)
	var commands sync.WaitGroup
	for shard := range volume.ShardID(shards.Count) {
		commands.Go(func() { results[shard], failures[shard] = shards.Execute(ctx, shard, newCommand(shard)) })
	}
	commands.Wait()
	if shard := slices.IndexFunc(failures, func(err error) bool { return err != nil }); shard >= 0 {
		return nil, fmt.Errorf("shard %d: %w", shard, failures[shard])
	}
	return results, nil
}

// GetHighestNumber returns the highest number that any shard has seen. It precedes
// each cut, so that no shard is frozen while another cannot commit.
func (shards Shards) GetHighestNumber(ctx context.Context) (number uint64, err error) {
	results, err := shards.executeInEveryShard(ctx, func(volume.ShardID) *metapb.SnapshotCommand {
		return &metapb.SnapshotCommand{Id: &metapb.SnapshotID{}}
	})
	for _, result := range results {
		number = max(number, result.GetHighestNumber())
	}
	return number, err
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
func (shards Shards) Cut(ctx context.Context, id *metapb.SnapshotID) (totals Totals, err error) {
	reports, err := shards.executeInEveryShard(ctx, func(volume.ShardID) *metapb.SnapshotCommand {
		return &metapb.SnapshotCommand{Id: id, Kind: &metapb.SnapshotCommand_Freeze{Freeze: &metapb.Freeze{}}}
	})
	if err != nil {
		return totals, fmt.Errorf("freeze %w", err)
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
