package chunk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func TestVerifyAcceptsEveryRangeAndRejectsEveryFlippedBit(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	numbers := rand.New(random)
	for range 200 {
		data := make([]byte, 1+numbers.IntN(4*BlockSize))
		_, _ = random.Read(data)
		reference := Reference{Size: len(data), Checksum: ComputeChecksum(data)}
		offset := numbers.IntN(len(data))
		length := 1 + numbers.IntN(len(data)-offset)
		span, err := reference.AlignRange(uint32(offset), uint32(length))
		require.NoError(t, err)
		require.Less(t, span.Size(), length+2*BlockSize)

		content := slices.Concat(Table{}.AppendBlocks(data), data[span.Start:span.End])
		verified, err := reference.Verify(span, content)
		require.NoError(t, err)
		require.Equal(t, data[offset:offset+length], verified[offset-span.Start:][:length])

		_, err = reference.Verify(span, content[:len(content)-1])
		require.ErrorIs(t, err, ErrCorrupt)
		for _, limit := range []int{TableSize(len(data)), len(content)} {
			damaged := slices.Clone(content)
			damaged[numbers.IntN(limit)] ^= 1 << numbers.IntN(8)
			_, err = reference.Verify(span, damaged)
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
}

func TestLimitsAreEnforced(t *testing.T) {
	for _, message := range []*metapb.ChunkReference{nil, {Size: 0}, {Size: volume.MaxChunkSize + 1}} {
		_, err := ParseReference(message)
		require.ErrorIs(t, err, ErrInvalid)
	}
	_, err := ParseReferences(slices.Repeat([]*metapb.ChunkReference{{Size: 1}}, MaxBatchCount+1))
	require.ErrorIs(t, err, ErrInvalid)
	for _, bounds := range [][2]uint32{{0, 0}, {10, 1}, {5, 6}, {1<<32 - 1, 2}} {
		_, err := Reference{Size: 10}.AlignRange(bounds[0], bounds[1])
		require.ErrorIs(t, err, ErrInvalid)
	}
}

func TestErrorKindsSurviveTheNetwork(t *testing.T) {
	for _, entry := range statusCodes {
		require.ErrorIs(t, FromStatus(ToStatus(fmt.Errorf("context: %w", entry.kind))), entry.kind)
	}
	require.ErrorIs(t, FromStatus(ToStatus(errors.New("disk failed"))), ErrUnavailable)
	require.ErrorIs(t, FromStatus(status.Error(codes.ResourceExhausted, "message too large")), ErrUnavailable)
}

func TestBufferPoolServesEverySize(t *testing.T) {
	for class := range maxBufferClass + 2 {
		for _, size := range []int{1 << class, 1<<class + bufferSlack, 1<<class + bufferSlack + 1} {
			for range 2 {
				data, buffer := AllocateBuffer(size)
				require.Len(t, data, size)
				buffer.Free()
			}
		}
	}
}

func FuzzFrameRoundTrip(f *testing.F) {
	f.Add(make([]byte, 256))
	f.Add(slices.Repeat([]byte{7, 200, 31}, 200))
	f.Fuzz(rapid.MakeFuzz(func(t *rapid.T) {
		sent := &chunkpb.TransferHeader{PlacementVersion: rapid.Uint64().Draw(t, "version")}
		payload := rapid.SliceOf(rapid.Byte()).Draw(t, "payload")
		encoded, err := frameCodec{}.Marshal(&Frame{Message: sent, Payload: mem.BufferSlice{mem.SliceBuffer(payload)}})
		require.NoError(t, err)
		var pieces mem.BufferSlice
		for piece := range slices.Chunk(encoded.Materialize(), rapid.IntRange(1, 16).Draw(t, "pieceSize")) {
			pieces = append(pieces, mem.SliceBuffer(piece))
		}
		received := &chunkpb.TransferHeader{}
		frame := Frame{Message: received}
		require.NoError(t, frameCodec{}.Unmarshal(pieces, &frame))
		require.Equal(t, sent.PlacementVersion, received.PlacementVersion)
		require.Equal(t, string(payload), string(frame.Payload.Materialize()))
	}))
}

func FuzzFrameDecoding(f *testing.F) {
	for _, seed := range []string{"", "\x00", "\x00\x00payload", "\x02\x00\x18\x01payload", "\xff\xff", "\x03\x00\x0a"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame := Frame{Message: &chunkpb.TransferHeader{}}
		if (frameCodec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, &frame) == nil {
			headSize := framePrefixSize + int(data[0]) + int(data[1])<<8
			require.Equal(t, string(data[headSize:]), string(frame.Payload.Materialize()))
		}
	})
}

func TestTransportRefusalIsNotAnAnswer(t *testing.T) {
	require.ErrorIs(t, FromStatus(status.Error(codes.FailedPrecondition, "caller uses another protocol version")), ErrUnavailable)
}
