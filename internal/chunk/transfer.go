package chunk

import (
	"context"
	"errors"
	"io"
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

	// framePayloadSize is the unit in which a node forwards a chunk that is still arriving.
	framePayloadSize = MaxSmallSize
)

// Connections is implemented by transport.Pool.
type Connections interface {
	Get(node volume.NodeID, class transport.Class) grpc.ClientConnInterface
}

// GetTrafficClass returns the connections for a transfer of size bytes.
func GetTrafficClass(size int) transport.Class {
	return [SizeClassCount]transport.Class{transport.ClassSmallChunks, transport.ClassMediumChunks, transport.ClassBulk}[GetSizeClass(size)]
}

// Transfer is one attempt to send a chunk.
type Transfer struct {
	// Method is the full name of Chunks.Upload or Replication.Put.
	Method string
	Header *chunkpb.UploadFrame
	Data   mem.Buffer
	// AwaitsAdmission sends only the first block of a bulk chunk until the receiver
	// has memory for the rest, which it signals with its response headers. It costs one round trip.
	AwaitsAdmission bool
	// WaitForData returns how many bytes of Data are valid, once that exceeds
	// sentSize. If it is nil, all of Data is valid.
	WaitForData func(ctx context.Context, sentSize int) (int, error)
}

// Send returns nil once the receiver has acknowledged the chunk.
func (transfer Transfer) Send(ctx context.Context, connection grpc.ClientConnInterface) error {
	ctx, cancel := context.WithTimeout(ctx, TransferTimeout)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, transfer.Method, grpc.CallContentSubtype(codecName))
	if err != nil {
		return FromStatus(err)
	}
	// After io.EOF the stream's status comes from RecvMsg.
	if err := transfer.sendFrames(ctx, stream); err != nil && !errors.Is(err, io.EOF) {
		return FromStatus(err)
	}
	var reply Frame
	err = stream.RecvMsg(&reply)
	reply.Payload.Free()
	return FromStatus(err)
}

func (transfer Transfer) sendFrames(ctx context.Context, stream grpc.ClientStream) (err error) {
	frame := Frame{Message: transfer.Header}
	for sentSize, validSize := 0, transfer.Data.Len(); sentSize < transfer.Data.Len(); frame.Message = nil {
		if transfer.WaitForData != nil {
			if validSize, err = transfer.WaitForData(ctx, sentSize); err != nil {
				return err
			}
		}
		end := min(validSize, sentSize+framePayloadSize)
		isGated := transfer.AwaitsAdmission && sentSize == 0 && GetSizeClass(validSize) == Bulk
		if isGated {
			end = BlockSize
		}
		frame.Payload = mem.BufferSlice{transfer.Data.Slice(sentSize, end)}
		err = stream.SendMsg(&frame)
		frame.Payload.Free()
		if err == nil && isGated {
			_, err = stream.Header()
		}
		if err != nil {
			return err
		}
		sentSize = end
	}
	return stream.CloseSend()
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
	err := connection.Invoke(ctx, chunkpb.Chunks_Read_FullMethodName, &Frame{Message: request}, &reply, grpc.CallContentSubtype(codecName))
	if err != nil {
		reply.Payload.Free()
		return nil, FromStatus(err)
	}
	return reply.Payload, nil
}
