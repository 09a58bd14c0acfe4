package threadinfo

import "math"

// ReadFileSizeLimit returns the soft RLIMIT_FSIZE of a thread in bytes, or math.MaxUint64 if there is none or it is unknown.
func ReadFileSizeLimit(threadID uint32) uint64 {
	thread, err := openThread(threadID)
	if err != nil {
		return math.MaxUint64
	}
	limits, err := thread.Limits()
	if err != nil {
		return math.MaxUint64
	}
	return limits.FileSize
}
