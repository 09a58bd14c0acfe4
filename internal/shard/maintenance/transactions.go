package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// participantTimeout keeps one unavailable shard from delaying transactions that do not involve it.
const participantTimeout = 4 * time.Second

// commandSet is one command for each of several shards.
type commandSet map[volume.ShardID]*metapb.NamespaceCommand

func (commands commandSet) get(shard uint32) *metapb.NamespaceCommand {
	if commands[volume.ShardID(shard)] == nil {
		commands[volume.ShardID(shard)] = &metapb.NamespaceCommand{}
	}
	return commands[volume.ShardID(shard)]
}

// executeAll runs commands in parallel. It returns the results of those that succeeded, and the errors of the others.
func (s *service) executeAll(ctx context.Context, commands commandSet) (map[volume.ShardID]*metapb.NamespaceCommandResult, error) {
	ctx, cancel := context.WithTimeout(ctx, participantTimeout)
	defer cancel()
	var (
		requests sync.WaitGroup
		mu       sync.Mutex
		results  = map[volume.ShardID]*metapb.NamespaceCommandResult{}
		failures error
	)
	for shard, command := range commands {
		requests.Go(func() {
			result, err := s.executeOnParticipant(ctx, shard, command)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("shard %d: %w", shard, err))
				return
			}
			results[shard] = result
		})
	}
	requests.Wait()
	return results, failures
}

// executeOnParticipant answers for a shard that a faulty client has made up. Such a shard never prepares.
func (s *service) executeOnParticipant(ctx context.Context, shard volume.ShardID, command *metapb.NamespaceCommand) (*metapb.NamespaceCommandResult, error) {
	if int(shard) >= s.ShardCount {
		states := slices.Repeat([]metapb.TransactionState{metapb.TransactionState_TRANSACTION_STATE_ABORTED}, len(command.Queries))
		return &metapb.NamespaceCommandResult{States: states}, nil
	}
	return s.Shards.Execute(ctx, shard, command)
}

// recoverIntents asks all participants of each transaction, the local shard included, and resolves those that it can decide.
func (s *service) recoverIntents(ctx context.Context, _ volume.ShardID, items []*metapb.QueueItem) error {
	queries := commandSet{}
	for _, item := range items {
		for _, participant := range item.Participants {
			command := queries.get(participant)
			command.Queries = append(command.Queries, item.Transaction)
		}
	}
	results, queryErr := s.executeAll(ctx, queries)

	resolutions := commandSet{}
	for _, item := range items {
		var states []metapb.TransactionState
		for _, participant := range item.Participants {
			if result := results[volume.ShardID(participant)]; len(result.GetStates()) > 0 {
				states, result.States = append(states, result.States[0]), result.States[1:]
			}
		}
		isCommitted, isDecided := decideTransaction(states, len(item.Participants))
		if !isDecided {
			continue
		}
		s.countRecovery(isCommitted, "transaction_committed", "transaction_aborted")
		for _, participant := range item.Participants {
			command := resolutions.get(participant)
			command.Resolutions = append(command.Resolutions, &metapb.Resolution{Id: item.Transaction, IsCommitted: isCommitted})
		}
	}
	_, resolveErr := s.executeAll(ctx, resolutions)
	return errors.Join(queryErr, resolveErr)
}

// decideTransaction draws the outcome from the participants that answered. One
// that has forgotten a commit answers "aborted", but only after all have
// resolved it, when a resolution no longer has any effect.
func decideTransaction(states []metapb.TransactionState, participantCount int) (isCommitted, isDecided bool) {
	preparedCount := 0
	for _, state := range states {
		switch state {
		case metapb.TransactionState_TRANSACTION_STATE_COMMITTED:
			return true, true
		case metapb.TransactionState_TRANSACTION_STATE_PREPARED:
			preparedCount++
		case metapb.TransactionState_TRANSACTION_STATE_ABORTED:
		}
	}
	isCommitted = preparedCount == participantCount
	return isCommitted, isCommitted || preparedCount < len(states)
}

func (s *service) countRecovery(isSuccess bool, success, failure string) {
	outcome := failure
	if isSuccess {
		outcome = success
	}
	s.metrics.recoveries.WithLabelValues(outcome).Inc()
}

// forgetOutcomes makes sure that the other participants have committed too, and then deletes the records.
func (s *service) forgetOutcomes(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	resolutions := commandSet{}
	for _, item := range items {
		for _, participant := range item.Participants {
			if volume.ShardID(participant) != shard {
				command := resolutions.get(participant)
				command.Resolutions = append(command.Resolutions, &metapb.Resolution{Id: item.Transaction, IsCommitted: true})
			}
		}
	}
	results, err := s.executeAll(ctx, resolutions)
	resolved := slices.DeleteFunc(slices.Clone(items), func(item *metapb.QueueItem) bool {
		return slices.ContainsFunc(item.Participants, func(participant uint32) bool {
			_, hasResolved := results[volume.ShardID(participant)]
			return !hasResolved && volume.ShardID(participant) != shard
		})
	})
	return errors.Join(err, s.completeItems(ctx, shard, resolved))
}
