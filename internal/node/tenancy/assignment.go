package tenancy

import (
	"context"
	"fmt"
	"slices"

	"github.com/kivane/kivo/internal/node/access"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// maxAssignmentCount bounds the trees that are labelled at once.
const maxAssignmentCount = 32

// assignment carries the labelling of one tree across shards. The shards store the directories that are left, and keep a page
// until its remote inodes have their labels. So a new assignment, which starts at the root, continues any earlier one.
type assignment struct {
	record *controlpb.TenantRecord
	// inodes need their labels. pages are finished once that is empty.
	inodes []uint64
	pages  []*metapb.AssignmentPage
	// conflict is the first result that fails the assignment.
	conflict *metapb.AssignmentResult
	// lastScan and previousScan sum up the results of all shards.
	lastScan, previousScan scanSummary
}

type scanSummary struct {
	isFinished          bool
	requestedLabelCount uint64
}

// isFinished needs two scans, because shards answer at different times, and a client can label a directory in one that has answered.
// If no client did between them, there was a moment at which no shard had a directory left, and so every inode had its label.
func (current *assignment) isFinished() bool {
	return current.lastScan.isFinished && current.lastScan == current.previousScan
}

// advanceAssignments labels the pending inodes, and then scans in every shard.
func (c *Coordinator) advanceAssignments(ctx context.Context, registry *controlpb.AccessRegistry) (hasMore bool, _ error) {
	var assignments []*assignment
	for _, record := range registry.GetTenants() {
		if record.State != access.Assigning || len(assignments) == maxAssignmentCount {
			continue
		}
		// No label may exist before every shard enforces it.
		if view := c.getView(record.Id); !slices.Contains(view.rows, nil) {
			if view.assignment == nil {
				view.assignment = &assignment{record: record, inodes: []uint64{record.Root}}
			}
			assignments = append(assignments, view.assignment)
		}
	}
	for _, planStep := range []func(*assignment, volume.ShardID) *metapb.AssignmentStep{(*assignment).planLabels, (*assignment).planScan} {
		if err := c.executeSteps(ctx, assignments, planStep); err != nil {
			return false, err
		}
	}
	var transitions []*controlpb.TenantTransition
	for _, current := range assignments {
		transition := &controlpb.TenantTransition{Id: current.record.Id, ExpectedState: access.Assigning, State: access.Active}
		if current.conflict != nil {
			transition.State, transition.Failure = access.Deleting, c.describeConflict(ctx, registry, current)
		}
		if current.conflict != nil || current.isFinished() {
			transitions = append(transitions, transition)
		}
	}
	return len(assignments) > 0, c.commitTransitions(ctx, transitions)
}

// planLabels returns nil if shard has no pending inode.
func (current *assignment) planLabels(shard volume.ShardID) *metapb.AssignmentStep {
	inodes := slices.DeleteFunc(slices.Clone(current.inodes), func(inode uint64) bool { return volume.InodeID(inode).Shard() != shard })
	if len(inodes) == 0 {
		return nil
	}
	return &metapb.AssignmentStep{Tenant: current.record.Id, Inodes: inodes}
}

// planScan returns nil while an inode is pending.
func (current *assignment) planScan(shard volume.ShardID) *metapb.AssignmentStep {
	if len(current.inodes) > 0 || current.conflict != nil {
		return nil
	}
	step := &metapb.AssignmentStep{Tenant: current.record.Id, Scans: true}
	for _, page := range current.pages {
		if volume.InodeID(page.Directory).Shard() == shard {
			step.FinishedPages = append(step.FinishedPages, &metapb.AssignmentPage{Directory: page.Directory, LastName: page.LastName, IsEnd: page.IsEnd})
		}
	}
	return step
}

func (c *Coordinator) executeSteps(
	ctx context.Context, assignments []*assignment, planStep func(*assignment, volume.ShardID) *metapb.AssignmentStep,
) error {
	commands, owners := c.newCommands(), make([][]*assignment, c.shardCount)
	for shard, command := range commands {
		for _, current := range assignments {
			if step := planStep(current, volume.ShardID(shard)); step != nil {
				command.Steps, owners[shard] = append(command.Steps, step), append(owners[shard], current)
			}
		}
	}
	results, err := c.executeCommands(ctx, commands)
	if err != nil {
		return err
	}
	for shard, command := range commands {
		for index, step := range command.Steps {
			// A scan has a step in every shard.
			if current := owners[shard][index]; !step.Scans {
				current.inodes = nil
			} else if shard == 0 {
				current.pages, current.previousScan, current.lastScan = nil, current.lastScan, scanSummary{isFinished: true}
			}
		}
	}
	for shard, result := range results {
		for index, stepResult := range result.GetAssignments() {
			owners[shard][index].recordResult(stepResult, c.shardCount)
		}
	}
	return nil
}

func (current *assignment) recordResult(result *metapb.AssignmentResult, shardCount int) {
	current.lastScan.isFinished = current.lastScan.isFinished && result.IsFinished
	current.lastScan.requestedLabelCount += result.RequestedLabelCount
	current.inodes, current.pages = append(current.inodes, result.UndecidedInodes...), append(current.pages, result.Pages...)
	for _, page := range result.Pages {
		current.inodes = append(current.inodes, page.RemoteInodes...)
	}
	// Only a faulty client can have made an entry for a shard that does not exist.
	current.inodes = slices.DeleteFunc(current.inodes, func(inode uint64) bool { return int(volume.InodeID(inode).Shard()) >= shardCount })
	if current.conflict == nil && (result.ConflictingInode != 0 || result.IsRootMissing) {
		current.conflict = result
	}
}

func (c *Coordinator) describeConflict(ctx context.Context, registry *controlpb.AccessRegistry, failed *assignment) string {
	if failed.conflict.IsRootMissing {
		return "its directory has been removed"
	}
	path := c.shards.GetPaths(ctx, []volume.InodeID{volume.InodeID(failed.conflict.ConflictingInode)})[0]
	return fmt.Sprintf("%q belongs to tenant %q: tenants cannot nest, or share a file by a hard link",
		path, access.FindTenant(registry, failed.conflict.ConflictingTenant).GetName())
}
