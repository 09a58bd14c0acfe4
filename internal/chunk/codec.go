package chunk

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
)

const (
	codecName       = "kivo-chunk-1"
	framePrefixSize = 2
	// MaxFrameHeadSize bounds the encoded message of a Frame, in bytes.
	MaxFrameHeadSize = 32 << 10
	// MaxPayloadOffset bounds the bytes of an encoded Frame that precede its payload.
	MaxPayloadOffset = framePrefixSize + MaxFrameHeadSize
)

func init() { encoding.RegisterCodecV2(frameCodec{}) }

// UseFrames selects the codec whose messages are of type *Frame.
func UseFrames() grpc.CallOption { return grpc.CallContentSubtype(codecName) }

// Message is a generated protobuf message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(data []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Frame is a message followed by a payload that the codec does not copy. Its
// encoding is the message's size (2 bytes, little-endian), the message and the payload.
type Frame struct {
	// Message may be nil, which sends an empty message and ignores a received one.
	Message Message
	// Sending takes its own reference. The receiver must call Payload.Free.
	Payload mem.BufferSlice
}

// GetFrame lets the codec decode into a type that embeds Frame.
func (frame *Frame) GetFrame() *Frame { return frame }

type frameCodec struct{}

func (frameCodec) Name() string { return codecName }

func (frameCodec) Marshal(value any) (mem.BufferSlice, error) {
	frame, isFrame := value.(*Frame)
	if !isFrame {
		return nil, fmt.Errorf("codec %s cannot encode %T", codecName, value)
	}
	messageSize := 0
	if frame.Message != nil {
		messageSize = frame.Message.SizeVT()
	}
	if messageSize > MaxFrameHeadSize {
		return nil, fmt.Errorf("frame message has %d bytes, limit is %d", messageSize, MaxFrameHeadSize)
	}
	head := make([]byte, framePrefixSize+messageSize)
	binary.LittleEndian.PutUint16(head, uint16(messageSize))
	if messageSize > 0 {
		if _, err := frame.Message.MarshalToSizedBufferVT(head[framePrefixSize:]); err != nil {
			return nil, err
		}
	}
	frame.Payload.Ref()
	return append(mem.BufferSlice{mem.SliceBuffer(head)}, frame.Payload...), nil
}

func (frameCodec) Unmarshal(data mem.BufferSlice, value any) error {
	target, isFrame := value.(interface{ GetFrame() *Frame })
	if !isFrame {
		return fmt.Errorf("codec %s cannot decode %T", codecName, value)
	}
	frame := target.GetFrame()
	var prefix [framePrefixSize]byte
	data.CopyTo(prefix[:])
	headSize := framePrefixSize + int(binary.LittleEndian.Uint16(prefix[:]))
	if headSize > min(data.Len(), MaxPayloadOffset) {
		return fmt.Errorf("frame of %d bytes declares a head of %d bytes", data.Len(), headSize)
	}
	if frame.Message != nil {
		head := make([]byte, headSize)
		data.CopyTo(head)
		if err := frame.Message.UnmarshalVT(head[framePrefixSize:]); err != nil {
			return err
		}
	}
	frame.Payload = sliceFrom(data, headSize)
	return nil
}

// sliceFrom returns new references to the bytes of data from offset on.
func sliceFrom(data mem.BufferSlice, offset int) mem.BufferSlice {
	suffix := make(mem.BufferSlice, 0, len(data))
	for _, buffer := range data {
		skippedSize := min(offset, buffer.Len())
		offset -= skippedSize
		if skippedSize < buffer.Len() {
			suffix = append(suffix, buffer.Slice(skippedSize, buffer.Len()))
		}
	}
	return suffix
}
