package mount

import (
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// descriptorFilter reports whether the descriptor at name, relative to directory, matches.
type descriptorFilter func(directory int, name string) bool

// descriptorSearch finds descriptors among all processes of /proc. The zero value is ready, and is not safe for concurrent use.
//
// A process gets a descriptor only by a call of its own. So one that had no match, and has not run since, is skipped.
// The kernel accounts a running thread's time within a tick. A descriptor that was received more recently is missed, as is one in transit.
type descriptorSearch struct {
	// cpuTimes has, by process ID, the CPU time of each process before its last visit, if that found no match.
	cpuTimes map[int]unix.Timespec
}

// findDescriptors returns the paths of the descriptors that match. Each call must pass an equivalent filter.
func (search *descriptorSearch) findDescriptors(isMatch descriptorFilter) (paths []string) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	cpuTimes := make(map[int]unix.Timespec)
	entries, _ := os.ReadDir("/proc") // Without /proc, no holder is visible.
	for _, entry := range entries {
		processID, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		group.Go(func() error {
			var matches []string
			cpuTime, err := getCPUTime(processID)
			isClear := err == nil
			if previous, isKnown := search.cpuTimes[processID]; !isClear || !isKnown || previous != cpuTime {
				matches, err = findProcessDescriptors(processID, isMatch)
				isClear = isClear && err == nil && len(matches) == 0
			}
			mu.Lock()
			defer mu.Unlock()
			if paths = append(paths, matches...); isClear {
				cpuTimes[processID] = cpuTime
			}
			return nil
		})
	}
	_ = group.Wait()
	search.cpuTimes = cpuTimes
	return paths
}

// findProcessDescriptors fails if the process has exited or is hidden.
func findProcessDescriptors(processID int, isMatch descriptorFilter) (paths []string, _ error) {
	directoryPath := "/proc/" + strconv.Itoa(processID) + "/fd/"
	directory, err := os.Open(directoryPath)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	descriptor := int(directory.Fd())
	for _, name := range names {
		if isMatch(descriptor, name) {
			paths = append(paths, directoryPath+name)
		}
	}
	return paths, err
}

// getCPUTime returns the time that all threads of a process have run, including those that have exited.
// It fails if /proc belongs to another PID namespace than the clocks do.
func getCPUTime(processID int) (cpuTime unix.Timespec, err error) {
	if !hasOwnProcessIDs() {
		return cpuTime, unix.ESRCH
	}
	// This is the clock of clock_getcpuclockid(3): MAKE_PROCESS_CPUCLOCK(processID, CPUCLOCK_SCHED).
	err = unix.ClockGettime(int32(^processID<<3|2), &cpuTime)
	return cpuTime, err
}

var hasOwnProcessIDs = sync.OnceValue(func() bool {
	name, err := os.Readlink("/proc/self")
	return err == nil && name == strconv.Itoa(os.Getpid())
})
