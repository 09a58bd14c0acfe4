package devtest

import (
	"os/exec"
	"runtime"
	"syscall"
)

// StartChild starts command, which receives SIGTERM if this process exits first. The channel delivers the result of Wait.
//
// Linux sends the parent-death signal when the forking thread exits, and Go terminates the thread of
// any goroutine that returns while it is locked. So the forking thread stays reserved until command exits.
func StartChild(command *exec.Cmd) (<-chan error, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	started, exited := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		if started <- err; err == nil {
			exited <- command.Wait()
		}
	}()
	return exited, <-started
}
