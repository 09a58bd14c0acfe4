package tenancy

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// scriptedShards answers the step of each shard with its element of results.
type scriptedShards struct {
	Shards
	results []*metapb.AssignmentResult
}

func (shards *scriptedShards) ExecuteTenantCommand(_ context.Context, shard volume.ShardID, _ *metapb.TenantCommand) (*metapb.TenantResult, error) {
	return &metapb.TenantResult{Assignments: shards.results[shard : shard+1]}, nil
}

func TestAssignmentEndsOnlyAfterTwoScansWithoutARequestedLabel(t *testing.T) {
	shards, current := &scriptedShards{}, &assignment{record: &controlpb.TenantRecord{Id: 1}}
	coordinator := NewCoordinator(shards, nil, 2)
	runScan := func(second *metapb.AssignmentResult) (isFinished bool) {
		shards.results = []*metapb.AssignmentResult{{IsFinished: true}, second}
		require.NoError(t, coordinator.executeSteps(t.Context(), []*assignment{current}, (*assignment).planScan))
		return current.isFinished()
	}
	require.False(t, runScan(&metapb.AssignmentResult{IsFinished: true}))
	require.False(t, runScan(&metapb.AssignmentResult{IsFinished: true, RequestedLabelCount: 1}))
	require.False(t, runScan(&metapb.AssignmentResult{RequestedLabelCount: 1}))
	require.False(t, runScan(&metapb.AssignmentResult{IsFinished: true, RequestedLabelCount: 1}))
	require.True(t, runScan(&metapb.AssignmentResult{IsFinished: true, RequestedLabelCount: 1}))
}
