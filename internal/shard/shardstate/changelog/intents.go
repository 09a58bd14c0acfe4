package changelog

import "github.com/kivane/kivo/internal/volume"

// A transaction across shards returns when all of them have prepared it, and is resolved later. So its changes have the position of its prepare:
// that follows every call that returned before it began, and precedes every call that began after it returned.

// Status says whether a recorded change has happened.
type Status byte

// The values of a Status.
const (
	StatusCommitted Status = iota
	// StatusPrepared is that of an unresolved transaction. No reader of its directory may pass it.
	StatusPrepared
	StatusAborted
)

// IntentID identifies a transaction.
type IntentID struct{ Session, Number uint64 }

// intent locates the consecutive changes of one prepare.
type intent struct {
	after, last Position
	directories []volume.InodeID
}

// AddIntent appends the changes of a transaction that the entry at index prepares. It does nothing if log is nil.
func (log *Log) AddIntent(index uint64, id IntentID, changes []Change) {
	if log == nil || len(changes) == 0 {
		return
	}
	if log.intents == nil {
		log.intents = map[IntentID]intent{}
	}
	added := intent{after: log.last}
	for _, change := range changes {
		log.addRecord(index, change, StatusPrepared)
		added.last, added.directories = log.last, append(added.directories, change.Directory)
	}
	log.intents[id] = added
}

// DeferIntent notes a prepare that adds no changes. It does nothing if log is nil.
func (log *Log) DeferIntent(id IntentID) {
	if log == nil {
		return
	}
	if log.deferredIntents == nil {
		log.deferredIntents = map[IntentID]bool{}
	}
	log.deferredIntents[id] = true
}

// TakeDeferredIntent forgets id, and reports whether DeferIntent has noted it.
func (log *Log) TakeDeferredIntent(id IntentID) bool {
	if log == nil || !log.deferredIntents[id] {
		return false
	}
	delete(log.deferredIntents, id)
	return true
}

// ResolveIntent sets the status of the changes of id, which the entry at index resolves. It reports false if the log has not seen such changes.
func (log *Log) ResolveIntent(index uint64, id IntentID, status Status) bool {
	if log == nil {
		return false
	}
	delete(log.deferredIntents, id)
	resolved, isFound := log.intents[id]
	if !isFound {
		return false
	}
	delete(log.intents, id)
	for record := range log.ScanAfter(resolved.after) {
		if resolved.last.IsBefore(record.GetPosition()) {
			break
		}
		record.setStatus(status)
	}
	// The watchers of these directories can now continue.
	log.beginEntry(index)
	log.lastDirectories = append(log.lastDirectories, resolved.directories...)
	return true
}

// SkipEntry makes each position before the end of the entry at index a gap. It does nothing if log is nil.
func (log *Log) SkipEntry(index uint64) {
	if log != nil {
		log.start = GetEntryEnd(index)
	}
}

// GetStatus returns the status of the change.
func (record Record) GetStatus() Status { return Status(record[kindOffset] >> statusShift) }

func (record Record) setStatus(status Status) {
	record[kindOffset] = record[kindOffset]&kindMask | byte(status)<<statusShift
}
