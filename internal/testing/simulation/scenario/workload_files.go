package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
	"github.com/kivane/kivo/internal/volume"
)

// pickFileSize returns a size that travels in a log entry, or one that goes to the chunk stores.
func pickFileSize(random *rand.Rand) int { return pickRandom(random, 64, volume.MaxInlineSize+64) }

// encodeContent repeats value up to size, which is a multiple of 4.
func encodeContent(value uint32, size int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint32(nil, value), size/4)
}

// holdOpen sometimes leaves a change buffered, so that another client must recall its write lease.
func holdOpen() { time.Sleep(pickRandom(virtual.GetRandom(), 0, 0, rand.N(500*time.Millisecond))) }

// newRegisterReader returns the read of a workload that uses the content of the file at filePath as a register.
func newRegisterReader(filePath string, size int) func(context.Context, *actor) error {
	return func(ctx context.Context, caller *actor) error {
		current := &operation{kind: kindRead}
		return caller.record(current, func() error {
			content, err := caller.ReadFile(ctx, filePath)
			if _, _ = binary.Decode(content, binary.BigEndian, &current.value); err == nil && !bytes.Equal(content, encodeContent(current.value, size)) {
				return fmt.Errorf("the %d bytes of %s are not the content of one write", len(content), filePath)
			}
			return err
		})
	}
}

// newPublishWorkload replaces a file with temporary ones whose close it ignores. So only a refused rename keeps an incomplete file out.
func newPublishWorkload(ctx context.Context, run *scenario, creator *client.Client, prefix string) (*workload, error) {
	filePath, temporaryPrefix, size := run.pickPath(prefix+"publish"), run.pickPath(prefix+"temporary-"), pickFileSize(run.random)
	created := &workload{name: prefix + "publish", read: newRegisterReader(filePath, size), checkHistory: checkNames}
	created.change = func(ctx context.Context, caller *actor) error {
		current := &operation{kind: kindWrite, value: caller.newValue()}
		temporaryPath := fmt.Sprint(temporaryPrefix, current.value)
		file, err := caller.OpenFile(ctx, temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err != nil {
			return err
		}
		_, err = file.Write(encodeContent(current.value, size))
		holdOpen()
		closeErr := file.Close()
		if err != nil {
			return err
		}
		if closeErr != nil {
			time.Sleep(rand.N(5 * time.Second)) // The client may open its next session meanwhile.
		}
		return caller.record(current, func() error { return caller.Rename(ctx, temporaryPath, filePath) })
	}
	return created, creator.WriteFile(ctx, filePath, encodeContent(0, size), 0o644)
}

// newOverwriteWorkload overwrites a file in place.
func newOverwriteWorkload(ctx context.Context, run *scenario, creator *client.Client, prefix string) (*workload, error) {
	filePath, size := run.pickPath(prefix+"overwrite"), pickFileSize(run.random)
	created := &workload{name: prefix + "overwrite", read: newRegisterReader(filePath, size), checkHistory: checkBufferedWrites, isBuffered: true}
	created.change = func(ctx context.Context, caller *actor) error {
		file, err := caller.OpenFile(ctx, filePath, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		current := &operation{kind: kindWrite, value: caller.newValue(), bufferStart: virtual.GetElapsed()}
		return caller.record(current, func() error {
			if _, err = file.WriteAt(encodeContent(current.value, size), 0); err == nil {
				current.bufferEnd = virtual.GetElapsed()
			}
			holdOpen()
			return cmp.Or(err, file.Close())
		})
	}
	return created, creator.WriteFile(ctx, filePath, encodeContent(0, size), 0o644)
}

// logFile is a file of records.
type logFile struct {
	path string
	// index tells the files of one workload apart. With isCreatedByOpen, the file starts absent, which reads as empty.
	index           int
	isCreatedByOpen bool
}

func (log logFile) readRecords(ctx context.Context, caller *actor) (records []record, err error) {
	current := &operation{kind: kindRead, name: log.index}
	err = caller.record(current, func() error {
		content, err := caller.ReadFile(ctx, log.path)
		if errors.Is(err, syscall.ENOENT) && log.isCreatedByOpen {
			return nil
		} else if err != nil {
			return err
		}
		recordSize := binary.Size(record{})
		if len(content)%recordSize != 0 {
			return fmt.Errorf("the %d bytes of %s end inside a record", len(content), log.path)
		}
		current.records, current.value = make([]record, len(content)/recordSize), uint32(len(content)/recordSize)
		return binary.Read(bytes.NewReader(content), binary.BigEndian, current.records)
	})
	return current.records, err
}

func (log logFile) read(ctx context.Context, caller *actor) error {
	_, err := log.readRecords(ctx, caller)
	return err
}

// appendRecord calls beforeClose while the record is buffered.
func (log logFile) appendRecord(ctx context.Context, caller *actor, lockedLength int, beforeClose func() error) error {
	flags := os.O_WRONLY | os.O_APPEND
	if log.isCreatedByOpen {
		flags |= os.O_CREATE
	}
	file, err := caller.OpenFile(ctx, log.path, flags, 0o644)
	if err != nil {
		return err
	}
	current := &operation{kind: kindAppend, name: log.index, value: caller.newValue()}
	return caller.record(current, func() error {
		err := binary.Write(file, binary.BigEndian, record{Value: current.value, LockedLength: uint32(lockedLength)})
		holdOpen()
		return cmp.Or(err, beforeClose(), file.Close())
	})
}

// newAppendWorkload appends to one file from all clients.
func newAppendWorkload(ctx context.Context, run *scenario, creator *client.Client, prefix string) (*workload, error) {
	log := logFile{path: run.pickPath(prefix + "append")}
	created := &workload{name: prefix + "append", read: log.read, checkHistory: checkLog, isBuffered: true}
	created.change = func(ctx context.Context, caller *actor) error {
		return log.appendRecord(ctx, caller, 0, func() error { return nil })
	}
	return created, creator.WriteFile(ctx, log.path, nil, 0o644)
}

// newCreateWorkload starts a new log every second, which its first appenders race to create without O_EXCL.
func newCreateWorkload(_ context.Context, run *scenario, _ *client.Client, prefix string) (*workload, error) {
	pathPrefix := run.pickPath(prefix + "log-")
	getLog := func(age int) logFile {
		index := max(0, int(virtual.GetElapsed()/time.Second)-age)
		return logFile{path: fmt.Sprint(pathPrefix, index), index: index, isCreatedByOpen: true}
	}
	created := &workload{name: prefix + "create", checkHistory: checkLogs, isBuffered: true}
	created.read = func(ctx context.Context, caller *actor) error {
		return getLog(pickRandom(virtual.GetRandom(), 0, 0, 1, rand.IntN(int(faultDuration/time.Second)))).read(ctx, caller)
	}
	created.change = func(ctx context.Context, caller *actor) error {
		return getLog(0).appendRecord(ctx, caller, 0, func() error { return nil })
	}
	return created, nil
}

// newLockWorkload reads a log and appends to it under a lock on another file. A record shows what its
// writer read, so one that lands under a lost lock is found even if its writer never learns the outcome.
func newLockWorkload(ctx context.Context, run *scenario, creator *client.Client, prefix string) (*workload, error) {
	// The first and the last directory are in different shards.
	parents := pickRandom(run.random, [2]int{0, directoryCount - 1}, [2]int{directoryCount - 1, 0}, [2]int{1, 1})
	log, lockPath := logFile{path: run.directories[parents[0]].path + "/" + prefix + "guarded"}, run.directories[parents[1]].path+"/"+prefix+"lock"
	kind := pickRandom(run.random, client.LockKindFlock, client.LockKindRecord)
	created := &workload{name: prefix + "lock", read: log.read, checkHistory: checkLog, isBuffered: true}
	created.change = func(ctx context.Context, caller *actor) error {
		return log.appendUnderLock(ctx, caller, lockPath, kind)
	}
	return created, cmp.Or(creator.WriteFile(ctx, log.path, nil, 0o644), creator.WriteFile(ctx, lockPath, nil, 0o644))
}

// appendUnderLock reads the log and appends one record, under an exclusive lock on the file at lockPath.
func (log logFile) appendUnderLock(ctx context.Context, caller *actor, lockPath string, kind client.LockKind) error {
	run, flags := caller.run, os.O_RDWR
	if log.isCreatedByOpen {
		flags |= os.O_CREATE
	}
	lockFile, err := caller.OpenFile(ctx, lockPath, flags, 0o644)
	if err != nil {
		return err
	}
	defer lockFile.Close()
	setLock := func(mode client.LockMode) error {
		return lockFile.Handle().SetLock(ctx, client.Lock{Kind: kind, Owner: 1, Mode: mode, End: client.LockToEnd}, true)
	}
	if err := setLock(client.LockModeExclusive); err != nil {
		return err
	}
	run.trace("%s: %s has the lock", caller.workload.name, caller.name)
	run.outcome.Counts["lock"]++
	records, err := log.readRecords(ctx, caller)
	if err != nil {
		return err
	}
	// An unlock must hand over what is still buffered in other files. Otherwise the close of lockFile unlocks.
	return log.appendRecord(ctx, caller, len(records)+1, func() error {
		if run.onLockedAppend != nil {
			run.onLockedAppend(run.network.hosts[virtual.GetProcess().Name])
		}
		if rand.IntN(2) == 0 {
			return nil
		}
		return setLock(client.LockModeUnlock)
	})
}
