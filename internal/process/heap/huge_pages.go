// Package heap adapts the memory of a busy process to its load. journal/node-cost.md has the measurements.
package heap

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/process/wait"
)

const (
	hugePageSize = 2 << 20
	// The mappings are examined every scanInterval in which the process has allocated minAllocationSize bytes.
	scanInterval      = 2 * time.Second
	minAllocationSize = 16 << 20
	// collapsePause follows each collapse, which blocks the process's page faults for a copy and interrupts the host's other processors.
	collapsePause = 10 * time.Millisecond

	hugePageSettingPath = "/sys/kernel/mm/transparent_hugepage/enabled"
)

// CollapsePages moves the resident memory of a busy process to transparent huge pages, until ctx ends.
//
// A node reads small records all over its heap, so with 4 KiB pages most cache misses are also misses of the TLB.
// MADV_HUGEPAGE would let a request's page fault wait for the kernel's compaction; with MADV_COLLAPSE only this goroutine does.
// It does nothing before Linux 6.7, or unless the host leaves huge pages to each process.
func CollapsePages(ctx context.Context) error {
	if setting, _ := os.ReadFile(hugePageSettingPath); !bytes.Contains(setting, []byte("[madvise]")) {
		return nil
	}
	scratch, err := unix.Mmap(-1, 0, 2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		defer func() { _ = unix.Munmap(scratch) }() // It fails only for a slice that Mmap did not return.
		err = unix.Madvise(scratch, unix.MADV_HUGEPAGE)
	}
	for previous := readStatistics(); err == nil && wait.Sleep(ctx, scanInterval) == nil; {
		current := readStatistics()
		if current.allocatedSize-previous.allocatedSize >= minAllocationSize {
			err = collapseMappings(ctx, alignToHugePage(scratch)[:hugePageSize])
		}
		previous = current
	}
	if errors.Is(err, unix.ENOTTY) {
		return nil
	}
	return err
}

func alignToHugePage(memory []byte) []byte {
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePageSize:]
}

// collapseMappings takes one aligned huge page of scratch memory.
func collapseMappings(ctx context.Context, scratch []byte) error {
	process, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return err
	}
	for _, mapping := range mappings {
		if mapping.Inode != 0 || !mapping.Perms.Write || !mapping.Perms.Private || mapping.EndAddr-mapping.StartAddr < hugePageSize {
			continue
		}
		addresses, err := listCollapsibleRanges(mapping.StartAddr, mapping.EndAddr)
		if err != nil {
			return fmt.Errorf("scan the pages at %#x: %w", mapping.StartAddr, err)
		}
		for _, address := range addresses {
			// A hypervisor backs a page at its first use, which takes milliseconds. The collapse
			// usually gets the page that was freed last, so that happens here, where it blocks nobody.
			scratch[0] = 1
			_ = unix.Madvise(scratch, unix.MADV_DONTNEED) // It fails only for locked memory.
			// ENOMEM means that the kernel has no huge page to spare. Other errors concern one range.
			_, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageSize, unix.MADV_COLLAPSE)
			if errors.Is(errno, unix.ENOMEM) || wait.Sleep(ctx, collapsePause) != nil {
				return nil
			}
		}
	}
	return nil
}
