package history

import (
	"time"

	"golang.org/x/sys/unix"
)

// Time is a reading of a Clock, in nanoseconds since the Unix epoch.
type Time int64

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t - earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

func (t Time) String() string {
	if t == 0 {
		return "never"
	}
	return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000")
}

// Clock is the host's monotonic clock plus a fixed offset. Processes that share
// a host and a Clock agree exactly, and a step of the wall clock affects none.
type Clock struct {
	Offset time.Duration `json:"offset"`
}

// NewClock returns a Clock that equals the wall clock now.
func NewClock() Clock {
	return Clock{Offset: Time(time.Now().UnixNano()).Sub(Clock{}.Now())}
}

// Now returns the current time.
func (c Clock) Now() Time {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic("clock_gettime(CLOCK_MONOTONIC): " + err.Error())
	}
	return Time(now.Nano()).Add(c.Offset)
}
