package threadinfo

import (
	"context"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Caller is the thread that waits for one request. It reads each part of the thread's state at its first use, and at most once.
// Only a thread itself changes its credentials and its call, so both stay current until the reply.
// Signals and the scheduler state do change: poll them with [ReadStatus] and [ReadSchedulingState].
//
// The thread must wait for the reply while its Caller is in use; see [readCallerFile].
// A Caller belongs to the goroutine that serves the request. The zero value is a thread outside the daemon's PID namespace.
type Caller struct {
	ThreadID uint32

	status            lazyValue[Status]
	call              lazyValue[SystemCall]
	userMap, groupMap lazyValue[IDMap]
}

type lazyValue[Value any] struct {
	value  Value
	isRead bool
}

func (lazy *lazyValue[Value]) getValue(threadID uint32, read func(threadID uint32) Value) Value {
	if !lazy.isRead {
		lazy.value, lazy.isRead = read(threadID), true
	}
	return lazy.value
}

// GetStatus returns the credentials of the thread, or an empty status if /proc does not show it.
func (caller *Caller) GetStatus() Status {
	return caller.status.getValue(caller.ThreadID, func(threadID uint32) Status { return Status(readCallerFile(threadID, statusFile)) })
}

// GetSystemCall waits up to 1 s until the thread sleeps, and returns its call.
func (caller *Caller) GetSystemCall() SystemCall {
	return caller.call.getValue(caller.ThreadID, func(uint32) SystemCall { return waitForSystemCall(caller.PeekSystemCall) })
}

// PeekSystemCall returns the call in which the thread sleeps. It reads it anew each time.
func (caller *Caller) PeekSystemCall() (call SystemCall, isRunning bool) {
	content := readCallerFile(caller.ThreadID, systemCallFile)
	if content == runningContent {
		// The request has often woken the daemon on the thread's own processor, just before the thread would have slept.
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		content = readCallerFile(caller.ThreadID, systemCallFile)
	}
	return ParseSystemCall(content), content == runningContent
}

// ReadStack is the function [ReadStack] for the thread.
func (caller *Caller) ReadStack() string { return readCallerFile(caller.ThreadID, stackFile) }

// IsInPathWalk reports whether the thread's GETATTR is known to be from a path walk, which holds no lock. It waits until the thread sleeps.
func (caller *Caller) IsInPathWalk(ctx context.Context) bool {
	call, isRunning := caller.PeekSystemCall()
	for ; isRunning && ctx.Err() == nil; call, isRunning = caller.PeekSystemCall() {
		time.Sleep(time.Millisecond)
	}
	return !isRunning && (strings.Contains(caller.ReadStack(), " link_path_walk") || call.isReadOnlyWalk())
}

// GetUserMap returns the mapping from the daemon's user IDs to those of the thread.
func (caller *Caller) GetUserMap() IDMap {
	return caller.userMap.getValue(caller.ThreadID, func(threadID uint32) IDMap { return readIDMap(threadID, "uid_map") })
}

// GetGroupMap returns the mapping from the daemon's group IDs to those of the thread.
func (caller *Caller) GetGroupMap() IDMap {
	return caller.groupMap.getValue(caller.ThreadID, func(threadID uint32) IDMap { return readIDMap(threadID, "gid_map") })
}

// HasOwnIDMaps reports whether the thread's user namespace maps the same IDs as the daemon's.
func (caller *Caller) HasOwnIDMaps() bool {
	return caller.GetUserMap() == identityMap && caller.GetGroupMap() == identityMap
}

// HasCapability reports whether the thread holds capability over every inode.
// Any user has all capabilities in a user namespace of their own.
func (caller *Caller) HasCapability(capability uint) bool {
	capabilities, _ := caller.GetStatus().GetCapabilities()
	return capabilities&(1<<capability) != 0 && caller.HasOwnIDMaps()
}

// IsKnownToHold reports whether the thread is in the daemon's user namespace, and holds every one of the set capabilities there.
// It is a shortcut that reads no file. After false, only the status and the ID maps can tell.
func (caller *Caller) IsKnownToHold(capabilities uint64) bool {
	return readCapabilities(caller.ThreadID)&capabilities == capabilities && isInOwnUserNamespace(caller.ThreadID)
}
