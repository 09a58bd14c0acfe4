package threadinfo

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestWriteFlags(t *testing.T) {
	// These are pwritev2, write and io_submit of 32-bit programs.
	compatible := map[string][3]int{"amd64": {379, 4, 248}, "arm64": {393, 4, 246}}[runtime.GOARCH]
	const userRegisters, workerRegisters = "0x7ffc 0x7f00", "0x0 0x0"
	for _, test := range []struct {
		number        int
		registers     string
		expectedFlags uint64
		isIdentified  bool
	}{
		{unix.SYS_PWRITEV2, userRegisters, unix.RWF_APPEND, true},
		{compatible[0], userRegisters, unix.RWF_APPEND, true},
		{unix.SYS_SPLICE, userRegisters, 0, true},
		{compatible[1], userRegisters, 0, true},
		{unix.SYS_IO_SUBMIT, userRegisters, 0, false},
		{compatible[2], userRegisters, 0, false},
		{unix.SYS_IO_URING_ENTER, userRegisters, 0, false},
		{unix.SYS_WRITE, workerRegisters, 0, false},
	} {
		flags, isIdentified := ParseSystemCall(fmt.Sprintf("%d 0x3 0x1000 0x1 0x0 0x0 0x10 %s\n", test.number, test.registers)).GetWriteFlags()
		assert.Equal(t, test.expectedFlags, flags, test)
		assert.Equal(t, test.isIdentified, isIdentified, test)
	}
}
