package tenancy

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/node/access"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// maxBatchSize bounds the tenants whose rows one round changes.
const maxBatchSize = 1024

// Shards is the access to the shards. Neither method needs a local replica.
type Shards interface {
	// ExecuteTenantCommand applies command at least once. A refusal is a syscall.Errno, and may have a result.
	ExecuteTenantCommand(ctx context.Context, shard volume.ShardID, command *metapb.TenantCommand) (*metapb.TenantResult, error)
	// ListTenantRows returns the rows that have changed after the log index afterIndex, in a replica that may lag.
	ListTenantRows(ctx context.Context, shard volume.ShardID, afterIndex uint64) ([]*metapb.TenantRow, error)
	// GetPaths returns a path of each of inodes, for a report.
	GetPaths(ctx context.Context, inodes []volume.InodeID) []string
}

// ControlLog is the leader's access to its log.
type ControlLog interface {
	// ConfirmLeadership returns once GetRegistry reflects every entry that was committed before the call.
	ConfirmLeadership(ctx context.Context) error
	GetRegistry() *controlpb.AccessRegistry
	CommitTransition(ctx context.Context, transition *controlpb.TenantTransition) error
}

// Coordinator is not safe for concurrent use.
type Coordinator struct {
	shards     Shards
	log        ControlLog
	shardCount int
	// highestEpoch is the highest that any shard has reported. nonce is 0 until every shard has accepted this coordinator's fence.
	highestEpoch, nonce, sequence uint64
	tenants                       map[uint64]*tenantView
	// listedIndexes has the highest index that ListTenantRows has returned for each shard.
	listedIndexes []uint64
	// lastRegistry is that of the last round which left no work.
	lastRegistry *controlpb.AccessRegistry
}

// tenantView is what the coordinator knows of one tenant.
type tenantView struct {
	// rows is indexed by shard, and nil for one without the tenant. Their settings are exact, and their counters may lag.
	rows []*metapb.TenantRow
	// dividedRows is rows after the last division.
	dividedRows []*metapb.TenantRow
	// isChanged is set until a round has examined the latest rows.
	isChanged  bool
	assignment *assignment
}

// NewCoordinator returns a coordinator that has not fenced the shards yet.
func NewCoordinator(shards Shards, log ControlLog, shardCount int) *Coordinator {
	return &Coordinator{shards: shards, log: log, shardCount: shardCount}
}

// HasWork reports whether registry has a tenant that a shard may know.
func HasWork(registry *controlpb.AccessRegistry) bool {
	return slices.ContainsFunc(registry.GetTenants(), func(record *controlpb.TenantRecord) bool { return record.State != access.Failed })
}

// RunRound makes a bounded step of every pending task, and reports whether the next round should follow at once.
// After an error the outcome of a command is unknown, so the next round fences the shards again.
func (c *Coordinator) RunRound(ctx context.Context) (hasMore bool, err error) {
	defer func() {
		if err != nil {
			c.nonce = 0
		}
	}()
	if c.nonce == 0 {
		if err := c.fenceShards(ctx); err != nil {
			return false, err
		}
	}
	registry := c.log.GetRegistry()
	if err := c.observeUsage(ctx, registry); err != nil {
		return false, err
	}
	hasChanges, err := c.updateSettings(ctx, registry)
	if err != nil {
		return false, err
	}
	isRemoving, err := c.removeTenants(ctx, registry)
	if err != nil {
		return false, err
	}
	isAssigning, err := c.advanceAssignments(ctx, registry)
	return hasChanges || isRemoving || isAssigning, err
}

// fenceShards makes every shard refuse the commands of earlier coordinators, and reads its rows. The registry is read afterwards,
// so a deposed leader, which fails that read, changes nothing. A newer leader fences this one before it changes anything.
func (c *Coordinator) fenceShards(ctx context.Context) error {
	c.highestEpoch, c.nonce = c.highestEpoch+1, max(rand.Uint64(), 1)
	c.tenants, c.listedIndexes, c.lastRegistry = map[uint64]*tenantView{}, make([]uint64, c.shardCount), nil
	commands := c.newCommands()
	for _, command := range commands {
		command.ListsRows = true
	}
	if _, err := c.executeCommands(ctx, commands); err != nil {
		return err
	}
	return c.log.ConfirmLeadership(ctx)
}

func (c *Coordinator) newCommands() []*metapb.TenantCommand {
	c.sequence++
	commands := make([]*metapb.TenantCommand, c.shardCount)
	for shard := range commands {
		commands[shard] = &metapb.TenantCommand{Fence: &metapb.TenantFence{Epoch: c.highestEpoch, Nonce: c.nonce, Sequence: c.sequence}}
	}
	return commands
}

func (c *Coordinator) forEachShard(run func(shard volume.ShardID) error) error {
	var group errgroup.Group
	for shard := range volume.ShardID(c.shardCount) {
		group.Go(func() error {
			if err := run(shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// ErrFenced means that a shard has accepted the command of another coordinator. The next round has a higher epoch.
var ErrFenced = errors.New("another coordinator has fenced the shard")

// executeCommands sends the commands that are not empty, and records the rows of their results. Both are indexed by shard.
func (c *Coordinator) executeCommands(ctx context.Context, commands []*metapb.TenantCommand) ([]*metapb.TenantResult, error) {
	results := make([]*metapb.TenantResult, c.shardCount)
	err := c.forEachShard(func(shard volume.ShardID) (err error) {
		if command := commands[shard]; command.ListsRows || len(command.Settings)+len(command.Removals)+len(command.Steps) > 0 {
			results[shard], err = c.shards.ExecuteTenantCommand(ctx, shard, command)
		}
		if errors.Is(err, syscall.ESTALE) {
			return ErrFenced
		}
		return err
	})
	for shard, result := range results {
		c.highestEpoch = max(c.highestEpoch, result.GetEpoch())
		for _, id := range commands[shard].Removals {
			c.getView(id).rows[shard] = nil
		}
		for _, row := range result.GetRows() {
			view := c.getView(row.Settings.Id)
			view.rows[shard], view.isChanged = row, true
		}
	}
	return results, err
}

func (c *Coordinator) getView(id uint64) *tenantView {
	view := c.tenants[id]
	if view == nil {
		view = &tenantView{rows: make([]*metapb.TenantRow, c.shardCount), dividedRows: make([]*metapb.TenantRow, c.shardCount), isChanged: true}
		c.tenants[id] = view
	}
	return view
}

// observeUsage reads the changed counters and demands without a log entry, if any tenant has a quota.
func (c *Coordinator) observeUsage(ctx context.Context, registry *controlpb.AccessRegistry) error {
	if !slices.ContainsFunc(registry.GetTenants(), func(record *controlpb.TenantRecord) bool { return record.Quota.SizeVT() > 0 }) {
		return nil
	}
	listings := make([][]*metapb.TenantRow, c.shardCount)
	err := c.forEachShard(func(shard volume.ShardID) (err error) {
		listings[shard], err = c.shards.ListTenantRows(ctx, shard, c.listedIndexes[shard])
		return err
	})
	for shard, rows := range listings {
		for _, row := range rows {
			c.listedIndexes[shard] = max(c.listedIndexes[shard], row.Index)
			if view := c.tenants[row.Settings.Id]; view != nil && view.rows[shard] != nil && row.Index > view.rows[shard].Index {
				view.rows[shard], view.isChanged = row, true
			}
		}
	}
	return err
}

// removeTenants deletes the rows of the tenants that no shard has as active any more, and then their records.
func (c *Coordinator) removeTenants(ctx context.Context, registry *controlpb.AccessRegistry) (hasChanges bool, _ error) {
	commands := c.newCommands()
	var transitions []*controlpb.TenantTransition
	for _, record := range registry.GetTenants() {
		if record.State != access.Deleting || len(commands[0].Removals) == maxBatchSize {
			continue
		}
		switch rows := c.getView(record.Id).rows; {
		case !slices.ContainsFunc(rows, func(row *metapb.TenantRow) bool { return row != nil }):
			delete(c.tenants, record.Id)
			transitions = append(transitions, &controlpb.TenantTransition{Id: record.Id, ExpectedState: access.Deleting, State: access.Removed})
		case !slices.ContainsFunc(rows, func(row *metapb.TenantRow) bool { return row.GetSettings().GetIsActive() }):
			for _, command := range commands {
				command.Removals, hasChanges = append(command.Removals, record.Id), true
			}
		}
	}
	if _, err := c.executeCommands(ctx, commands); err != nil {
		return false, err
	}
	return hasChanges, c.commitTransitions(ctx, transitions)
}

func (c *Coordinator) commitTransitions(ctx context.Context, transitions []*controlpb.TenantTransition) error {
	var group errgroup.Group
	group.SetLimit(maxAssignmentCount)
	for _, transition := range transitions {
		group.Go(func() error { return c.log.CommitTransition(ctx, transition) })
	}
	return group.Wait()
}
