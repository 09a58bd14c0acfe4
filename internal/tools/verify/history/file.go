package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

const (
	// FileExtension ends the name of every history file.
	FileExtension = ".jsonl"

	formatVersion  = 1
	maxRecordBytes = 64 << 20
)

// record is one line of a history file. The first line holds only Version. An
// operation appears before its first system call and again when it returns, so
// a worker that hangs or dies leaves it Pending.
type record struct {
	Version   int        `json:"version,omitempty"`
	Operation *Operation `json:"operation,omitempty"`
	Fault     *Fault     `json:"fault,omitempty"`
	Session   *Session   `json:"session,omitempty"`
	Snapshot  *Snapshot  `json:"snapshot,omitempty"`
	Watch     *Watch     `json:"watch,omitempty"`
}

// Writer appends to one history file. It is safe for concurrent use.
type Writer struct {
	mu      sync.Mutex
	file    *os.File
	encoder *json.Encoder
}

// CreateWriter creates the history file called name in directory.
func CreateWriter(directory, name string) (*Writer, error) {
	file, err := os.OpenFile(filepath.Join(directory, name+FileExtension), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	writer := &Writer{file: file, encoder: json.NewEncoder(file)}
	if err := writer.writeRecord(record{Version: formatVersion}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return writer, nil
}

// WriteOperation records the current state of operation.
func (w *Writer) WriteOperation(operation *Operation) error {
	return w.writeRecord(record{Operation: operation})
}

// WriteFault records a fault that has ended.
func (w *Writer) WriteFault(fault *Fault) error { return w.writeRecord(record{Fault: fault}) }

// WriteSession records a session whose observation has ended.
func (w *Writer) WriteSession(session *Session) error { return w.writeRecord(record{Session: session}) }

func (w *Writer) writeRecord(line record) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.encoder.Encode(line)
}

// Close closes the file.
func (w *Writer) Close() error { return w.file.Close() }

// Load merges all history files in and below directories.
func Load(directories ...string) (*History, error) {
	merged := &History{}
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != FileExtension {
				return err
			}
			return merged.loadFile(path)
		})
		if err != nil {
			return nil, err
		}
	}
	if len(merged.Operations) == 0 {
		return nil, fmt.Errorf("no *%s file in %q holds an operation", FileExtension, directories)
	}
	seenIDs := make(map[Value]bool, len(merged.Operations))
	for _, operation := range merged.Operations {
		if seenIDs[operation.ID] {
			return nil, fmt.Errorf("operation %v of mount %s is in two files; pass each history once", operation.ID, operation.Mount)
		}
		seenIDs[operation.ID] = true
	}
	merged.Sort()
	return merged, nil
}

func (h *History) loadFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := h.decode(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (h *History) decode(source io.Reader) error {
	scanner := bufio.NewScanner(source)
	scanner.Buffer(nil, maxRecordBytes)
	indexByID := make(map[Value]int)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		var line record
		if err := json.Unmarshal(scanner.Bytes(), &line); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		switch {
		case lineNumber == 1:
			if line.Version != formatVersion {
				return fmt.Errorf("history format version is %d, expected %d", line.Version, formatVersion)
			}
		case line.Fault != nil:
			h.Faults = append(h.Faults, line.Fault)
		case line.Session != nil:
			h.Sessions = append(h.Sessions, line.Session)
		case line.Snapshot != nil:
			h.Snapshots = append(h.Snapshots, line.Snapshot)
		case line.Watch != nil:
			h.Watches = append(h.Watches, line.Watch)
		case line.Operation == nil:
			return fmt.Errorf("line %d holds neither an operation nor a fault", lineNumber)
		default:
			if index, isKnown := indexByID[line.Operation.ID]; isKnown {
				h.Operations[index] = line.Operation
			} else {
				indexByID[line.Operation.ID] = len(h.Operations)
				h.Operations = append(h.Operations, line.Operation)
			}
		}
	}
	return scanner.Err()
}
