package writebuffer

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// contentModel is a file as a byte slice.
type contentModel []byte

func (content *contentModel) truncate(size uint64) {
	*content = append(*content, make([]byte, max(0, int(size)-len(*content)))...)[:size]
}

func (content *contentModel) write(data []byte, offset uint64) {
	content.truncate(max(uint64(len(*content)), offset+uint64(len(data))))
	copy((*content)[offset:], data)
}

// chunkModel simulates the chunk stores. A chunk's counter is its index.
type chunkModel [][]byte

func (chunks *chunkModel) upload(pack *Pack) {
	if pack != nil {
		pack.Chunk = &metapb.ChunkReference{Counter: uint64(len(*chunks)), Size: uint32(len(pack.Data))}
		*chunks, pack.Data = append(*chunks, pack.Data), nil
	}
}

func (chunks *chunkModel) read(extent *metapb.Extent) []byte {
	if extent.GetChunk() == nil {
		return extent.GetInlineData()
	}
	return (*chunks)[extent.GetChunk().GetCounter()][extent.GetChunkOffset():][:extent.GetLength()]
}

func (content *contentModel) apply(write *metapb.Write, chunks *chunkModel) {
	if write.TruncateSize != nil {
		content.truncate(write.GetTruncateSize())
	}
	for _, extent := range write.GetExtents() {
		content.write(chunks.read(extent), extent.GetOffset())
	}
	for _, extent := range write.GetAppends() {
		content.write(chunks.read(extent), uint64(len(*content)))
	}
}

func readOverlay(batches []*Batch, base contentModel, chunks *chunkModel) []byte {
	var summary Summary
	for _, batch := range batches {
		summary.Add(batch)
	}
	size := summary.GetSize(uint64(len(base)))
	read := NewRead(bytes.Repeat([]byte{0xff}, int(size)), 0)
	for _, batch := range slices.Backward(batches) {
		read.Overlay(batch)
	}
	for _, extent := range read.Stored {
		copy(read.Buffer[extent.GetOffset():], chunks.read(extent))
	}
	base = slices.Clone(base)
	base.truncate(size)
	for _, gap := range read.Gaps {
		copy(read.GetBuffer(gap.Start, gap.End), base[gap.Start:])
	}
	return read.Buffer
}

func TestBatchesMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		committed := contentModel(bytes.Repeat([]byte{0xee}, rapid.IntRange(0, 9000).Draw(t, "initial size")))
		expected := slices.Clone(committed)
		usesAppends := rapid.Bool().Draw(t, "uses appends")
		var chunks chunkModel
		batches := []*Batch{{}}
		getBatch := func(isAccepted func(*Batch) bool) *Batch {
			if last := batches[len(batches)-1]; !isAccepted(last) {
				chunks.upload(last.Seal())
				batches = append(batches, &Batch{})
			}
			return batches[len(batches)-1]
		}
		for step := range rapid.IntRange(1, 40).Draw(t, "step count") {
			data := bytes.Repeat([]byte{byte(step + 1)}, rapid.IntRange(1, 3000).Draw(t, "size"))
			offset := rapid.Uint64Range(0, 9000).Draw(t, "offset")
			switch kind := rapid.IntRange(0, 7).Draw(t, "kind"); {
			case kind == 0:
				getBatch(func(*Batch) bool { return false })
			case kind == 1:
				getBatch(func(batch *Batch) bool { return batch.AcceptsTruncate(offset) }).Truncate(offset)
				expected.truncate(offset)
			case kind == 2 && usesAppends:
				getBatch((*Batch).AcceptsAppend).Append(data)
				expected.write(data, uint64(len(expected)))
			default:
				getBatch((*Batch).AcceptsWrite).Write(data, offset)
				expected.write(data, offset)
			}
		}
		getBatch(func(*Batch) bool { return false })

		for _, batch := range batches {
			// The overlay must be right whichever prefix of the batches the base already includes.
			if !usesAppends {
				require.True(t, bytes.Equal(expected, readOverlay(batches, committed, &chunks)))
			}
			committed.apply(batch.Encode(), &chunks)
		}
		require.True(t, bytes.Equal(expected, committed))
	})
}

func TestSequentialWritesFillWholeChunks(t *testing.T) {
	const writeSize = 1<<20 + 1
	var batch Batch
	var chunks chunkModel
	var expected, committed contentModel
	for index := range 9 {
		data := bytes.Repeat([]byte{byte(index)}, writeSize)
		_, filled := batch.Write(data, uint64(len(expected)))
		chunks.upload(filled)
		expected = append(expected, data...)
	}
	chunks.upload(batch.Seal())
	write := batch.Encode()
	require.Len(t, write.GetExtents(), 3)
	require.EqualValues(t, volume.MaxChunkSize, write.GetExtents()[1].GetLength())
	committed.apply(write, &chunks)
	require.True(t, bytes.Equal(expected, committed))
}

func TestRewriteTakesNoMemory(t *testing.T) {
	var batch Batch
	batch.Write(make([]byte, 4096), 8192)
	addedSize, _ := batch.Write([]byte("header"), 8192)
	require.Zero(t, addedSize)
	require.Nil(t, batch.Seal(), "4096 bytes travel inline")
}

func TestAppendsTravelInlineUpToLimit(t *testing.T) {
	var small, large Batch
	small.Append(make([]byte, maxInlineAppendSize))
	require.Nil(t, small.Seal())
	require.Len(t, small.Encode().GetAppends(), maxInlineAppendSize/volume.MaxInlineSize)
	large.Append(make([]byte, maxInlineAppendSize+1))
	require.NotNil(t, large.Seal())
}
