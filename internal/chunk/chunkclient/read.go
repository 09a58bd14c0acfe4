package chunkclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// readTimeout bounds all attempts of a read.
const readTimeout = time.Minute

// Read returns length verified bytes of a chunk, starting at offset.
func (client *Client) Read(ctx context.Context, message *metapb.ChunkReference, offset, length uint32) ([]byte, error) {
	reference, err := chunk.ParseReference(message)
	if err != nil {
		return nil, err
	}
	span, err := reference.AlignRange(offset, length)
	if err != nil {
		return nil, err
	}
	var data []byte
	err = client.retry(ctx, readTimeout, func(ctx context.Context) error {
		data, err = client.readFromAnyNode(ctx, reference, message.Ticket, span)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read chunk %v: %w", reference.ID, err)
	}
	client.readSize.Add(uint64(length))
	return data[int(offset)-span.Start:][:length:length], nil
}

func (client *Client) readFromAnyNode(ctx context.Context, reference chunk.Reference, ticket uint64, span chunk.Span) (data []byte, err error) {
	placement, err := chunk.GetPlacement(client.config.ClusterMap(), reference.Group)
	if err != nil {
		return nil, err
	}
	var failures []error
	for _, node := range client.orderSources(placement) {
		var content []byte
		request := chunklink.NewReadRequest(reference, span, placement.Version(), func(reply io.Reader) error {
			content = make([]byte, chunk.TableSize(reference.Size)+span.Size())
			_, err := io.ReadFull(reply, content)
			return err
		})
		request.Header.Reference.Ticket = ticket
		err := client.useLink(node, func(connections connections) (err error) {
			if err = connections.reads.Call(ctx, request); err == nil {
				data, err = reference.Verify(span, content)
			}
			return err
		})
		if err == nil {
			if node != placement.Nodes[client.config.Region] {
				client.metrics.readFallbacks.Inc()
			}
			return data, nil
		}
		failures = append(failures, err)
	}
	return nil, combineReadFailures(failures)
}

// orderSources is orderNodes with the nodes that report a hung disk last.
func (client *Client) orderSources(placement chunk.Placement) []volume.NodeID {
	nodes := client.orderNodes(placement)
	client.mu.Lock()
	defer client.mu.Unlock()
	sortLast(nodes, func(node volume.NodeID) bool { return client.mu.health.nodes[node].GetReport().GetIsDiskHung() })
	return nodes
}

// combineReadFailures returns an error of one kind. An acknowledged chunk is in
// two regions, so two stores that lack it prove that it has been collected.
func combineReadFailures(failures []error) error {
	countKind := func(kind error) int {
		return len(slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !errors.Is(err, kind) }))
	}
	kind := ErrUnavailable
	switch {
	case countKind(ErrNotFound) >= 2 && countKind(ErrCorrupt) == 0:
		kind = ErrNotFound
	case countKind(ErrUnavailable) > 0:
	case countKind(ErrCorrupt) > 0:
		kind = ErrCorrupt
	default:
		return failures[0]
	}
	return fmt.Errorf("%w: %s", kind, errors.Join(failures...).Error())
}

// LocateChunks returns for each reference the regions whose assigned node has a
// copy that is not known to be damaged. A node that does not answer counts as having none.
func (client *Client) LocateChunks(ctx context.Context, references []*metapb.ChunkReference) ([]volume.RegionSet, error) {
	return client.findCopies(ctx, references, copyQuery{chunkpb.Chunks_Locate_FullMethodName, math.MaxInt})
}

// VerifyChunks is LocateChunks, but each node reads its copies and compares their checksums. It needs a node's certificate.
func (client *Client) VerifyChunks(ctx context.Context, references []*metapb.ChunkReference) ([]volume.RegionSet, error) {
	return client.findCopies(ctx, references, copyQuery{chunkpb.Replication_Verify_FullMethodName, maxVerificationSize})
}

// A call of Verify covers at most about maxVerificationSize bytes, and each chunk counts as at least minChunkWeight.
const maxVerificationSize, minChunkWeight = 64 << 20, 64 << 10

// copyQuery is a gRPC method that returns a LocateReply, and the total size of the chunks at which a request is full.
type copyQuery struct {
	method    string
	batchSize int
}

func (client *Client) findCopies(ctx context.Context, references []*metapb.ChunkReference, query copyQuery) ([]volume.RegionSet, error) {
	clusterMap := client.config.ClusterMap()
	var indexes [volume.RegionCount]map[volume.NodeID][]int
	var isPresent [volume.RegionCount][]bool
	for region := range indexes {
		indexes[region], isPresent[region] = map[volume.NodeID][]int{}, make([]bool, len(references))
	}
	for index, reference := range references {
		placement, err := chunk.GetPlacement(clusterMap, chunk.GroupID(reference.GetPlacementGroup()))
		if err != nil {
			continue // A faulty client named a group that does not exist, so no store has the chunk.
		}
		for region, node := range placement.Nodes {
			indexes[region][node] = append(indexes[region][node], index)
		}
	}
	var requests errgroup.Group
	for region := range indexes {
		for node, nodeIndexes := range indexes[region] {
			requests.Go(func() error { return client.locateOnNode(ctx, node, query, references, nodeIndexes, isPresent[region]) })
		}
	}
	if err := errors.Join(requests.Wait(), context.Cause(ctx)); err != nil {
		return nil, err
	}
	regions := make([]volume.RegionSet, len(references))
	for region := range isPresent {
		for index, isInRegion := range isPresent[region] {
			if isInRegion {
				regions[index] = regions[index].With(volume.Region(region))
			}
		}
	}
	return regions, nil
}

// locateOnNode sets isPresent at each of indexes whose reference node has.
func (client *Client) locateOnNode(
	ctx context.Context, node volume.NodeID, query copyQuery, references []*metapb.ChunkReference, indexes []int, isPresent []bool,
) error {
	for len(indexes) > 0 {
		request := &chunkpb.ReferenceList{}
		for size := 0; size < query.batchSize && len(request.References) < min(len(indexes), chunk.MaxBatchCount); {
			reference := references[indexes[len(request.References)]]
			request.References, size = append(request.References, reference), size+max(int(reference.GetSize()), minChunkWeight)
		}
		batch := indexes[:len(request.References)]
		err := client.CallNode(ctx, node, func(ctx context.Context, connection grpc.ClientConnInterface) error {
			reply := &chunkpb.LocateReply{}
			err := connection.Invoke(ctx, query.method, request, reply)
			// The reply may cover only a prefix of the request.
			count := min(len(batch), len(reply.GetIsPresent()))
			for position := range count {
				isPresent[batch[position]] = reply.IsPresent[position]
			}
			indexes = indexes[max(count, 1):]
			return chunk.FromStatus(err)
		})
		if errors.Is(err, ErrUnavailable) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}
