package chunk

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// TransferTimeout bounds one attempt to send or read a chunk.
	TransferTimeout = 30 * time.Second
	// UploadTimeout bounds all attempts of an upload. A refusal must outlast it.
	UploadTimeout = 10 * time.Minute
)

// Connections is implemented by transport.Pool.
type Connections interface {
	Get(node volume.NodeID, class transport.Class) grpc.ClientConnInterface
}

// GetTrafficClass returns the connections for transfers of class.
func (class SizeClass) GetTrafficClass() transport.Class {
	return [SizeClassCount]transport.Class{transport.ClassSmallChunks, transport.ClassMediumChunks, transport.ClassBulk}[class]
}

// ReadSpan returns a node's unverified table and bytes of span, which the caller frees.
func ReadSpan(
	ctx context.Context, connection grpc.ClientConnInterface, reference Reference, span Span, placementVersion uint64,
) (mem.BufferSlice, error) {
	ctx, cancel := context.WithTimeout(ctx, TransferTimeout)
	defer cancel()
	request := &chunkpb.ReadRequest{
		Reference: reference.ToMessage(), Offset: uint32(span.Start), Length: uint32(span.Size()), PlacementVersion: placementVersion,
	}
	var reply Frame
	err := connection.Invoke(ctx, chunkpb.Chunks_Read_FullMethodName, &Frame{Message: request}, &reply, UseFrames())
	if err != nil {
		reply.Payload.Free()
		return nil, FromStatus(err)
	}
	return reply.Payload, nil
}
