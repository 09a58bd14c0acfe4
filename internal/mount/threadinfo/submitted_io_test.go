package threadinfo

import (
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestListSubmittedBuffers(t *testing.T) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	getAddress := func(pointer unsafe.Pointer) uint64 {
		pinner.Pin(pointer)
		return uint64(uintptr(pointer))
	}
	const submittedWrite = 1
	vectors := []unix.RemoteIovec{{Base: 0x3000, Len: 10}, {Base: 0x4000, Len: 90}}
	blocks := []*controlBlock{
		{opcode: submittedWrite, address: 0x1000, count: 1000},
		{opcode: submittedRead, address: 0x2000, count: 100},
		{opcode: submittedVectorRead, address: getAddress(unsafe.Pointer(&vectors[0])), count: 2, offset: 100},
		{opcode: submittedRead, address: 0x5000, count: 10},
		nil,
	}
	for _, block := range blocks[:4] {
		pinner.Pin(block)
	}
	require.EqualValues(t, 64, unsafe.Sizeof(controlBlock{}))
	for name, test := range map[string]struct {
		blockCount, offset, size uint64
		expected                 []AddressRange
	}{
		"whole_read":       {4, 0, 100, []AddressRange{{start: 0x2000, end: 0x2000 + 100}}},
		"later_part":       {4, 60, 40, []AddressRange{{start: 0x2000 + 60, end: 0x2000 + 100}}},
		"vectors":          {4, 105, 15, []AddressRange{{start: 0x3005, end: 0x3000 + 10}, {start: 0x4000, end: 0x4000 + 10}}},
		"two_candidates":   {4, 0, 10, []AddressRange{{start: 0x2000, end: 0x2000 + 10}, {start: 0x5000, end: 0x5000 + 10}}},
		"no_candidate":     {4, 500, 10, nil},
		"unreadable_block": {5, 0, 100, nil},
		"too_many_blocks":  {1 << 40, 0, 100, nil},
	} {
		call := SystemCall{IsKnown: true, Number: unix.SYS_IO_SUBMIT}
		call.Arguments[1], call.Arguments[2] = test.blockCount, getAddress(unsafe.Pointer(&blocks[0]))
		require.Equal(t, test.expected, call.listSubmittedBuffers(uint32(os.Getpid()), test.offset, test.size), name)
	}
}
