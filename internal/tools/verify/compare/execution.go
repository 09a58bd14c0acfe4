package compare

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/workload"
)

const (
	// differenceBytes is the length of the data that a mismatch shows.
	differenceBytes = 16
)

// execution is one run of a program on the local directory and on the mounts.
type execution struct {
	mountNames     []string
	local, mounted *tree
	unsaved        *unsavedChanges
	// mounts has the mount of each descriptor.
	mounts map[int]int

	// mu guards the fields below, which are read while a step hangs.
	mu            sync.Mutex
	trace         []string
	currentStep   step
	comparedCount int
}

// mismatch is a step whose results differ.
type mismatch struct {
	step    step
	message string
}

func (e *execution) addTrace(s step, format string, arguments ...any) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.trace = append(e.trace, fmt.Sprintf("%-9s user %-5d ", e.mountNames[s.mount], s.user)+fmt.Sprintf(format, arguments...))
}

// runProgram runs steps, closes the remaining descriptors, and compares the final tree on every mount.
func (e *execution) runProgram(steps []step) *mismatch {
	if found := e.runSteps(steps); found != nil {
		return found
	}
	var finalSteps []step
	for _, descriptor := range slices.Sorted(maps.Keys(e.local.files)) {
		finalSteps = append(finalSteps, step{kind: callClose, descriptor: descriptor, mount: e.mounts[descriptor]})
	}
	for mount := range e.mountNames {
		finalSteps = append(finalSteps, step{kind: callWalk, path: ".", mount: mount})
	}
	return e.runSteps(finalSteps)
}

func (e *execution) runSteps(steps []step) *mismatch {
	for _, s := range steps {
		if s.path == "" && e.local.files[s.descriptor] == nil {
			continue
		}
		if found := e.prepareStep(s); found != nil {
			return found
		}
		if found := e.compareStep(s); found != nil {
			return found
		}
	}
	return nil
}

// findInodes returns the inodes of the descriptor or path of s, and of its newPath. 0 means none.
func (e *execution) findInodes(s step) (target, newTarget inode) {
	var status, newStatus unix.Stat_t // Both stay zero after an error.
	if s.path == "" {
		_ = unix.Fstat(int(e.local.files[s.descriptor].Fd()), &status)
	} else {
		_ = unix.Stat(e.local.getPath(0, s.path), &status)
	}
	if s.newPath != "" {
		_ = unix.Stat(e.local.getPath(0, s.newPath), &newStatus)
	}
	return inode(status.Ino), inode(newStatus.Ino)
}

// prepareStep saves the changes of other mounts without which the effect of s is unspecified.
func (e *execution) prepareStep(s step) *mismatch {
	target, newTarget := e.findInodes(s)
	if found := e.saveForeignCreates(s, target); found != nil {
		return found
	}
	for {
		blocker, isFound := e.unsaved.findBlocker(s, []inode{target, newTarget})
		if !isFound {
			break
		}
		if found := e.saveChange(blocker); found != nil {
			return found
		}
	}
	if !e.needsStat(s) {
		return nil
	}
	for _, c := range e.unsaved.listForeign(s.mount, target) {
		if c.kind.isAnyOf(callFchmod, callFchown) {
			if found := e.saveChange(c); found != nil {
				return found
			}
		}
	}
	return e.compareStep(step{kind: callFstat, mount: s.mount, descriptor: s.descriptor})
}

// needsStat reports whether s is a call that Linux denies to a new owner until an fstat. A former owner must be denied without one.
func (e *execution) needsStat(s step) bool {
	var status unix.Stat_t
	return s.kind.isAnyOf(callFchmod, callFchown, callFutimens) && s.user != 0 &&
		unix.Fstat(int(e.local.files[s.descriptor].Fd()), &status) == nil && s.user == int(status.Uid)
}

func (e *execution) saveChange(c change) *mismatch {
	return e.compareStep(step{kind: callFsync, mount: c.mount, descriptor: c.descriptor})
}

func (e *execution) compareStep(s step) *mismatch {
	target, _ := e.findInodes(s)
	isUnspecified := e.unsaved.isResultUnspecified(s, target)
	if isUnspecified && s.name == workload.MethodMmap {
		s.name = workload.MethodRead // The mapping would fault if another mount's truncation landed meanwhile.
	}
	e.mu.Lock()
	e.currentStep = s
	e.mu.Unlock()
	expected, actual := e.local.runStep(s), e.mounted.runStep(s)
	switch {
	case isUnspecified && expected.err == nil && actual.err == nil:
		e.addTrace(s, "%v -> %v (unspecified)", s, actual)
	case expected.String() != actual.String():
		e.addTrace(s, "%v -> %v", s, actual)
		return &mismatch{s, fmt.Sprintf("expected %v%s", expected, describeDifference(expected, actual))}
	default:
		e.addTrace(s, "%v -> %v", s, actual)
		e.mu.Lock()
		e.comparedCount++
		e.mu.Unlock()
	}
	if expected.err == nil {
		return e.recordSuccess(s, target)
	}
	if s.kind == callFlock && errors.Is(expected.err, unix.EAGAIN) {
		e.unsaved.recordUnlock(change{step: s, inode: target}) // Linux releases the old lock before it converts it.
	}
	return nil
}

func (e *execution) recordSuccess(s step, target inode) *mismatch {
	isCreate := s.kind == callOpen && target == 0
	if s.kind == callOpen {
		e.mounts[s.descriptor] = s.mount
		target, _ = e.findInodes(s)
	}
	if isCreate { // The local file system reuses inode numbers.
		delete(e.unsaved.lastUnlocks, target)
	}
	e.unsaved.recordStep(s, target, isCreate)
	if isCreate {
		return e.recordCreate(s, target)
	}
	e.mounted.recordSavedCreates(s, target)
	return nil
}

func describeDifference(expected, actual result) string {
	for offset := range min(len(expected.data), len(actual.data)) {
		if expected.data[offset] != actual.data[offset] {
			return fmt.Sprintf("; at offset %d the data is %.*q, expected %.*q", offset, differenceBytes, actual.data[offset:], differenceBytes, expected.data[offset:])
		}
	}
	return ""
}
