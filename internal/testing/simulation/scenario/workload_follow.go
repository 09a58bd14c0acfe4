package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
)

const (
	// followDuration exceeds the time after which the only appender of a file predicts its offsets.
	followDuration = 6 * time.Second
	followInterval = 100 * time.Millisecond
	// otherAppendPeriod is the least time between two appends beside a follower.
	otherAppendPeriod = 4 * time.Second
)

// newFollowWorkload has one actor at a time append to a log and read it through one descriptor. Other actors append seldom.
func newFollowWorkload(ctx context.Context, run *scenario, creator *client.Client, prefix string) (*workload, error) {
	log := logFile{path: run.pickPath(prefix + "followed")}
	created := &workload{name: prefix + "follow", read: log.read, checkHistory: checkLog, isBuffered: true}
	// The follower may crash, so its turn ends by time.
	var followEndTime, nextAppendTime time.Duration
	created.change = func(ctx context.Context, caller *actor) error {
		switch now := virtual.GetElapsed(); {
		case now >= followEndTime:
			followEndTime, nextAppendTime = now+followDuration, now+rand.N(otherAppendPeriod)
			return log.follow(ctx, caller, followEndTime)
		case now >= nextAppendTime:
			nextAppendTime = now + otherAppendPeriod
			return log.appendRecord(ctx, caller, 0, func() error { return nil })
		default:
			return log.read(ctx, caller)
		}
	}
	return created, creator.WriteFile(ctx, log.path, nil, 0o644)
}

// follow appends and reads records until endTime. Other clients cannot read unsaved records,
// so the appends end with the close, and all reads count as one that ends after it.
func (log logFile) follow(ctx context.Context, caller *actor, endTime time.Duration) error {
	reader, err := caller.OpenFile(ctx, log.path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer reader.Close()
	writer, err := caller.OpenFile(ctx, log.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	var content bytes.Buffer
	// appendRemaining nests the operations, so that each is recorded with the outcome of the close.
	var appendRemaining func() error
	appendRemaining = func() error {
		if virtual.GetElapsed() >= endTime {
			return writer.Close()
		}
		current := &operation{kind: kindAppend, value: caller.newValue()}
		return caller.record(current, func() error {
			if err := caller.appendAndRead(writer, reader, &content, record{Value: current.value}); err != nil {
				return cmp.Or(err, writer.Close())
			}
			time.Sleep(followInterval)
			return appendRemaining()
		})
	}
	if err := appendRemaining(); err != nil {
		return err
	}
	current := &operation{kind: kindRead}
	return caller.record(current, func() error {
		if _, err := io.Copy(&content, reader); err != nil {
			return err
		}
		current.records = make([]record, content.Len()/binary.Size(record{}))
		return binary.Read(&content, binary.BigEndian, current.records)
	})
}

// appendAndRead fails unless reader returns appended, which it adds to content with all other new records.
func (caller *actor) appendAndRead(writer, reader *client.File, content *bytes.Buffer, appended record) error {
	encoded, _ := binary.Append(nil, binary.BigEndian, appended) // A record has a fixed size.
	if _, err := writer.Write(encoded); err != nil {
		return err
	}
	startTime := virtual.GetElapsed()
	data, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	if virtual.GetElapsed()-startTime < time.Millisecond {
		caller.run.outcome.Counts["predicted read"]++
	}
	content.Write(data)
	if !bytes.Contains(data, encoded) {
		// The record can be missing only if it was lost, which the sync reports.
		return cmp.Or(writer.Sync(), fmt.Errorf("%s did not read its own record %d", caller.name, appended.Value))
	}
	return nil
}
