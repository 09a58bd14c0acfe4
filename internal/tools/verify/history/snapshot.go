package history

// Snapshot is a snapshot whose creation succeeded, with what it held after the run.
type Snapshot struct {
	Name string `json:"name"`
	// Start and End enclose the command that created it.
	Start Time `json:"start"`
	End   Time `json:"end"`
	// Saves has the files of the Save workload, by Key.
	Saves map[string]Result `json:"saves,omitempty"`
	// ReplacedFiles has those of the Replace workload, by Key. Most have been collected since, apart from what snapshots retain.
	ReplacedFiles map[string]Result `json:"replaced_files,omitempty"`
	// JobDirectories has the directories in which each job of the Spool workload has a name.
	JobDirectories map[Value][]string `json:"job_directories,omitempty"`
	// Error is set if the snapshot could not be read, or kivo fsck found a problem in it.
	Error string `json:"error,omitempty"`
}

// WriteSnapshot records a snapshot that has been read.
func (w *Writer) WriteSnapshot(snapshot *Snapshot) error {
	return w.writeRecord(record{Snapshot: snapshot})
}
