package maintenance

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// maxConcurrentResolutions bounds the chunks that one shard asks the chunk stores about at a time.
const maxConcurrentResolutions = 128

// recoverUploads confirms each Write whose chunks are all durable, and rolls back each that lost one.
func (s *service) recoverUploads(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	type tally struct{ durableCount, lostCount atomic.Int32 }
	tallies := make([]tally, len(items))
	resolveCtx, cancel := context.WithTimeout(ctx, participantTimeout)
	defer cancel()
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentResolutions)
	for position, item := range items {
		for _, chunk := range item.Chunks {
			requests.Go(func() error {
				isDurable, err := s.Chunks.ResolveUpload(resolveCtx, chunk)
				switch {
				case err != nil:
				case isDurable:
					tallies[position].durableCount.Add(1)
				default:
					tallies[position].lostCount.Add(1)
				}
				return err
			})
		}
	}
	resolveErr := requests.Wait()

	command := &metapb.NamespaceCommand{}
	for position, item := range items {
		isConfirmed := int(tallies[position].durableCount.Load()) == len(item.Chunks)
		if !isConfirmed && tallies[position].lostCount.Load() == 0 {
			continue
		}
		if !isConfirmed {
			s.Logger.Info("Rolling back a write whose data was never stored", "inode", item.Inode, "session", item.Chunks[0].Session)
		}
		s.countRecovery(isConfirmed, "upload_confirmed", "upload_rolled_back")
		upload := &metapb.QueueItem{Queue: item.Queue, Index: item.Index, Inode: item.Inode, Sequence: item.Sequence}
		command.UploadDecisions = append(command.UploadDecisions, &metapb.UploadDecision{Upload: upload, IsConfirmed: isConfirmed})
	}
	if len(command.UploadDecisions) == 0 {
		return resolveErr
	}
	_, err := s.Shards.Execute(ctx, shard, command)
	return errors.Join(resolveErr, err)
}
