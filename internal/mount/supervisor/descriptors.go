package supervisor

import (
	"fmt"
	"os"
	"runtime"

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
	mount.closing.RLock()
	defer mount.closing.RUnlock()
	for _, device := range []*os.File{mount.device, mount.daemonDevice} {
		if err := unix.CloseRange(uint(device.Fd()), uint(device.Fd()), unix.CLOSE_RANGE_UNSHARE); err != nil {
			return err
		}
	}
	return nil
}
