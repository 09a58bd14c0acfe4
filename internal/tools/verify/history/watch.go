package history

// The events of kivo watch that checks distinguish.
const (
	EventGap      = "gap"
	EventSaved    = "saved"
	EventCreated  = "created"
	EventMovedIn  = "moved_in"
	EventRemoved  = "removed"
	EventMovedOut = "moved_out"
)

// SharedNameDirectory holds the busy names of the Names workload.
const SharedNameDirectory = "shared"

// Watch is the output of kivo watch on one directory, from before the first operation until after the last, across restarts with its cursor.
type Watch struct {
	Workload Workload `json:"workload"`
	// Directory is relative to that of the workload.
	Directory string       `json:"directory"`
	Events    []WatchEvent `json:"events"`
}

// WatchEvent is a change or a gap, with the time at which its line was read.
type WatchEvent struct {
	Kind string `json:"event"`
	Name string `json:"name,omitempty"`
	Time Time   `json:"time"`
}

// WriteWatch records a watch that has ended.
func (w *Writer) WriteWatch(watch *Watch) error { return w.writeRecord(record{Watch: watch}) }
