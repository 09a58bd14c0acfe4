package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	auditConcurrency = 256
	// auditLabel replaces the region in the failures of the audit.
	auditLabel = "audit"
)

type receiptKind uint8

const (
	savedFile          receiptKind = iota // Name is the file
	syncedRange                           // Size bytes at Offset of the file Name
	appendedRecord                        // the file Name has the record of Key
	deliveredJob                          // Name is the job
	claimedJob                            // Name is the job
	incrementedCounter                    // the counter in the file Name was set to Offset
)

// receipt records a change that was acknowledged to a client.
type receipt struct {
	Kind         receiptKind
	Name, Key    string
	Offset, Size int64
}

// auditor checks receipts through new sessions, or through the mounts. It takes
// the targets in turn, so most changes are read from a region that did not make them.
type auditor struct {
	ctx     context.Context
	root    string
	volumes []fileSystem
	group   errgroup.Group
	// checkCount selects the next volume.
	checkCount int

	mu     sync.Mutex
	result *Result
}

func auditReceipts(ctx context.Context, config *Config, volumes []fileSystem, receipts []receipt, result *Result) {
	a := &auditor{ctx: ctx, root: config.getRoot(), volumes: volumes, result: result}
	a.group.SetLimit(auditConcurrency)
	byKind := make(map[receiptKind][]receipt)
	for _, acknowledged := range receipts {
		byKind[acknowledged.Kind] = append(byKind[acknowledged.Kind], acknowledged)
	}
	for _, saved := range byKind[savedFile] {
		a.startCheck(func(volume fileSystem) error { return verifyFile(volume, path.Join(a.root, saved.Name)) })
	}
	a.checkEachFile(byKind[syncedRange], checkRanges)
	a.checkEachFile(byKind[incrementedCounter], checkCounter)
	a.checkEachFile(byKind[appendedRecord], checkRecords)
	a.startCheck(func(volume fileSystem) error {
		return a.checkSpools(volume, config.SpoolCount, byKind[deliveredJob], byKind[claimedJob])
	})
	_ = a.group.Wait() // Checks report to result.
	if ctx.Err() != nil {
		result.addFailure(auditLabel, newFailure(fmt.Errorf("the run was interrupted before all %d changes were read back", len(receipts))))
	} else {
		result.AuditedCount = len(receipts)
	}
}

func (a *auditor) startCheck(check func(fileSystem) error) {
	if a.ctx.Err() != nil {
		return
	}
	volume := a.volumes[a.checkCount%len(a.volumes)]
	a.checkCount++
	a.group.Go(func() error {
		if err := check(volume); err != nil && a.ctx.Err() == nil {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.result.addFailure(auditLabel, newFailure(fmt.Errorf("audit: %w", err)))
		}
		return nil
	})
}

func (a *auditor) readFile(volume fileSystem, name string, read func(file) error) error {
	return requireExistence(useFile(volume, path.Join(a.root, name), os.O_RDONLY, read))
}

// checkEachFile calls check once per file, with the receipts that name it.
func (a *auditor) checkEachFile(receipts []receipt, check func(file, []receipt) error) {
	byName := make(map[string][]receipt)
	for _, acknowledged := range receipts {
		byName[acknowledged.Name] = append(byName[acknowledged.Name], acknowledged)
	}
	for name, group := range byName {
		a.startCheck(func(volume fileSystem) error {
			return a.readFile(volume, name, func(opened file) error { return check(opened, group) })
		})
	}
}

func checkRanges(opened file, ranges []receipt) error {
	for _, synced := range ranges {
		if err := verifyRange(opened, synced.Name, synced.Offset, synced.Size); err != nil {
			return err
		}
	}
	return nil
}

func checkCounter(opened file, increments []receipt) error {
	final, err := readCounter(opened)
	if err != nil {
		return err
	}
	isSeen := make(map[int64]bool)
	for _, increment := range increments {
		if isSeen[increment.Offset] || increment.Offset > final {
			return fmt.Errorf("%w: %s lost its increment to %d, and ends at %d", errWrongAnswer, increment.Name, increment.Offset, final)
		}
		isSeen[increment.Offset] = true
	}
	return nil
}

func checkRecords(opened file, records []receipt) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(opened, 0, math.MaxInt64), transferSize)
	isSeen := make(map[string]bool)
	for record := make([]byte, recordSize); ; {
		byteCount, err := io.ReadFull(reader, record)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		key, isIntact := decodeRecord(record[:byteCount])
		if !isIntact || isSeen[key] {
			return fmt.Errorf("%w: record %d (%q) is torn or a duplicate", errWrongAnswer, len(isSeen), key)
		}
		isSeen[key] = true
	}
	for _, appended := range records {
		if !isSeen[appended.Key] {
			return fmt.Errorf("%w: record %s is missing", errWrongAnswer, appended.Key)
		}
	}
	return nil
}

// checkSpools lists each queue before its claimed jobs, because other hosts may still be claiming.
func (a *auditor) checkSpools(volume fileSystem, spoolCount int, deliveries, claims []receipt) error {
	isQueued, isClaimed := make(map[string]bool), make(map[string]bool)
	addJobs := func(directory string, jobs map[string]bool) error {
		entries, err := listJobs(volume, path.Join(a.root, directory))
		for _, entry := range entries {
			jobs[entry] = true
		}
		return err
	}
	for current := range spool(spoolCount) {
		if err := errors.Join(addJobs(current.getQueueDirectory(), isQueued), addJobs(current.getClaimedDirectory(), isClaimed)); err != nil {
			return err
		}
	}
	for _, delivery := range deliveries {
		if !isQueued[delivery.Name] && !isClaimed[delivery.Name] {
			return fmt.Errorf("%w: job %s is lost", errWrongAnswer, delivery.Name)
		}
	}
	for _, claim := range claims {
		if !isClaimed[claim.Name] || isQueued[claim.Name] {
			return fmt.Errorf("%w: job %s was claimed twice, or its claim is lost", errWrongAnswer, claim.Name)
		}
		delete(isClaimed, claim.Name)
	}
	return nil
}
