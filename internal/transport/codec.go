package transport

import (
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
)

// codecName is the default content subtype. A call selects another codec with grpc.CallContentSubtype.
const codecName = "kivo"

func init() { encoding.RegisterCodecV2(codec{}) }

// bufferPool has a tier for every power of two up to MaxMessageSize. gRPC's
// default pool does not reuse buffers of the size of a full chunk.
var bufferPool = newBufferPool()

func newBufferPool() mem.BufferPool {
	var sizes []int
	for size := 1 << 10; size <= MaxMessageSize; size *= 2 {
		// The extra sixteenth keeps a power-of-two payload with its header in the same tier.
		sizes = append(sizes, size+size/16)
	}
	return &bufferTiers{sizes: sizes, pools: make([]sync.Pool, len(sizes))}
}

// bufferTiers is a mem.BufferPool that, unlike gRPC's, does not zero buffers: its users overwrite them.
type bufferTiers struct {
	sizes []int
	pools []sync.Pool
}

func (tiers *bufferTiers) Get(length int) *[]byte {
	capacity := length
	if tier, _ := slices.BinarySearch(tiers.sizes, length); tier < len(tiers.sizes) {
		if buffer, isReused := tiers.pools[tier].Get().(*[]byte); isReused {
			*buffer = (*buffer)[:length]
			return buffer
		}
		capacity = tiers.sizes[tier]
	}
	buffer := make([]byte, length, capacity)
	return &buffer
}

func (tiers *bufferTiers) Put(buffer *[]byte) {
	if tier, isPooled := slices.BinarySearch(tiers.sizes, cap(*buffer)); isPooled {
		tiers.pools[tier].Put(buffer)
	}
}

type vtMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// codec encodes messages with their vtprotobuf methods. Decoded messages share no memory with gRPC.
type codec struct{}

func (codec) Name() string { return codecName }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	message, isSupported := value.(vtMessage)
	if !isSupported {
		return nil, fmt.Errorf("marshal %T: type has no vtprotobuf methods", value)
	}
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buffer := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(buffer)
		return mem.BufferSlice{mem.SliceBuffer(buffer)}, err
	}
	buffer := bufferPool.Get(size)
	if _, err := message.MarshalToSizedBufferVT(*buffer); err != nil {
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buffer, bufferPool)}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, isSupported := value.(vtMessage)
	if !isSupported {
		return fmt.Errorf("unmarshal %T: type has no vtprotobuf methods", value)
	}
	buffer := data.MaterializeToBuffer(bufferPool)
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
