package supervisor

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// UnmapStartupPages removes the executable's pages from this process until it uses them again.
//
// Package initialization touches most of the binary, including the server's
// code. The pages stay in the page cache, where the kernel can reclaim them first.
func UnmapStartupPages() error {
	executable, linkErr := os.Readlink("/proc/self/exe")
	mappings, readErr := os.ReadFile("/proc/self/smaps")
	if err := errors.Join(linkErr, readErr); err != nil {
		return err
	}
	var start, end uintptr
	var isReadOnlyExecutable bool
	for line := range strings.Lines(string(mappings)) {
		var first, last uintptr
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &first, &last, &permissions); err == nil {
			start, end = first, last
			isReadOnlyExecutable = !strings.Contains(permissions, "w") && strings.HasSuffix(line, " "+executable+"\n")
			continue
		}
		// Anonymous pages hold relocations or breakpoints, which the file lacks.
		if isReadOnlyExecutable && strings.HasPrefix(line, "Anonymous:") && strings.HasSuffix(line, " 0 kB\n") {
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED); errno != 0 {
				return fmt.Errorf("madvise %#x-%#x: %w", start, end, errno)
			}
		}
	}
	return nil
}
