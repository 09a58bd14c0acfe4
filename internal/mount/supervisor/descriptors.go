package supervisor

import (
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// runWithoutDevice runs call on a new descriptor table that has no descriptor of the FUSE device.
//
// A thread that waits for its own mount cannot be killed. If it shared the supervisor's table, and both
// processes were killed, it would keep the connection open and wait forever, with every program on the mount.
func (mount *kernelMount) runWithoutDevice(call func() error) error {
	result := make(chan error)
	go func() {
		// The thread exits with the goroutine, and its table with it. The main thread would not.
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			defer runtime.UnlockOSThread()
			result <- mount.runWithoutDevice(call)
		} else if err := mount.closeDevicesInThread(); err != nil {
			result <- fmt.Errorf("unshare the descriptor table: %w", err)
		} else {
			result <- call()
		}
	}()
	return <-result
}

// closeDevicesInThread keeps the other descriptors, because the runtime may use its own on any thread.
func (mount *kernelMount) closeDevicesInThread() error {
	device := uint(mount.device.Fd())
	if err := unix.CloseRange(device, device, unix.CLOSE_RANGE_UNSHARE); err != nil {
		return err
	}
	// The daemons have a clone.
	const directory = "/proc/thread-self/fd/"
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if target, _ := os.Readlink(directory + entry.Name()); target == devicePath {
			descriptor, _ := strconv.Atoi(entry.Name())
			_ = unix.Close(descriptor)
		}
	}
	return nil
}
