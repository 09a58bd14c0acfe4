package compare

import (
	"bytes"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/workload"
)

// staleReadBounds has, by method, how long after another mount's save a read may miss it if its own mount has
// had no open, stat or lock since. MethodMmap has no entry because it begins with an fstat.
var staleReadBounds = map[string]time.Duration{workload.MethodRead: 500 * time.Millisecond, workload.MethodSendfile: 3 * time.Second}

// repeatStaleRead runs the pread s on the mounts until it returns expected or an error, or has started past its bound.
func (e *execution) repeatStaleRead(s step, expected result) result {
	deadline := e.unsaved.foreignSaveTimes[s.descriptor].Add(staleReadBounds[s.name])
	for ; ; time.Sleep(min(visibilityPeriod, time.Until(deadline))) {
		isLast := !time.Now().Before(deadline)
		actual := e.mounted.runStep(s)
		if isLast || actual.err != nil || bytes.Equal(actual.data, expected.data) {
			return actual
		}
		// Linux sends no request for a sendfile beyond the size that it knows.
		if s.name == workload.MethodSendfile && e.getKernelSize(s.descriptor) < len(expected.data) {
			stat := step{kind: callFstat, mount: s.mount, descriptor: s.descriptor}
			e.addTrace(stat, "%v -> %v (for the size)", stat, e.mounted.runStep(stat))
			deadline = time.Time{}
		}
	}
}

// getKernelSize returns the size that the kernel has stored for a descriptor on the mounts, or 0 after an error.
func (e *execution) getKernelSize(descriptor int) int {
	var status unix.Statx_t
	_ = unix.Statx(int(e.mounted.files[descriptor].Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status)
	return int(status.Size)
}
