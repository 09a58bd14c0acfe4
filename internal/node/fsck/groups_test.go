package fsck

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// fakeGroups has one chunk in each placement group. states is indexed by group.
type fakeGroups struct{ states []chunkState }

func (groups fakeGroups) LocateChunks(_ context.Context, chunks []*metapb.ChunkReference) (copies []volume.RegionSet, _ error) {
	for _, chunk := range chunks {
		copies = append(copies, groups.states[chunk.PlacementGroup].copies)
	}
	return copies, nil
}

func (groups fakeGroups) Probe(_ context.Context, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, error) {
	response := &fsckpb.ProbeResponse{}
	for _, chunk := range request.Chunks {
		response.IsChunkReferenced = append(response.IsChunkReferenced, !groups.states[chunk.PlacementGroup].isCollected)
	}
	return response, nil
}

type fakeReplica struct{ fsckpb.InspectionClient }

func (fakeReplica) ListChunks(_ context.Context, request *fsckpb.ChunksRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[fsckpb.ChunkList], error) {
	return &fakeChunkStream{groups: request.PlacementGroups}, nil
}

type fakeChunkStream struct {
	grpc.ClientStream
	groups []uint32
}

func (stream *fakeChunkStream) Recv() (*fsckpb.ChunkList, error) {
	if len(stream.groups) == 0 {
		return nil, io.EOF
	}
	list := &fsckpb.ChunkList{Chunks: []*metapb.ChunkReference{{PlacementGroup: stream.groups[0]}}}
	stream.groups = stream.groups[1:]
	return list, nil
}

func TestGroupIsIncompleteIfItsSurvivorsLackAReferencedChunk(t *testing.T) {
	survivors, lostRegions := volume.RegionSet(0).With(2), volume.AllRegions.Without(2)
	source := fakeGroups{[]chunkState{{copies: survivors}, {isCollected: true}, {}, {copies: lostRegions}}}
	groups := map[uint32]volume.RegionSet{0: survivors, 1: survivors, 2: survivors, 3: survivors}
	isIncomplete, err := FindIncompleteGroups(t.Context(), source, []fsckpb.InspectionClient{fakeReplica{}}, groups)
	require.NoError(t, err)
	require.Equal(t, map[uint32]bool{2: true, 3: true}, isIncomplete)
}
