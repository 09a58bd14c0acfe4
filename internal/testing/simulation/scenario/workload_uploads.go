package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
	"github.com/kivane/kivo/internal/volume"
)

// stalledUploadAge is the time after its open from which other actors create the name of an unpublished upload.
const stalledUploadAge = 2 * time.Second

// uploadWorkload is the publish workload with plain creates, each in a directory of its own actor, so that replicas accept them.
// An upload has two parts, and ignores the close of the first. Other actors create the names of uploads that a fault has stalled.
type uploadWorkload struct {
	filePath, directoryPrefix string
	fileSize                  int
	unpublished               []*upload
}

type upload struct {
	path     string
	openTime time.Duration
}

func newUploadWorkload(ctx context.Context, run *scenario, creator *client.Client, prefix string) (*workload, error) {
	uploads := &uploadWorkload{filePath: run.pickPath(prefix + "upload"), directoryPrefix: run.pickPath(prefix + "parts-"), fileSize: pickFileSize(run.random)}
	created := &workload{name: prefix + "upload", read: uploads.read, change: uploads.change, checkHistory: checkNames}
	run.workloadFaults = append(run.workloadFaults, faultKind{"partition-upload", (*fault).partitionUpload})
	return created, creator.WriteFile(ctx, uploads.filePath, encodeContent(0, uploads.fileSize), 0o644)
}

func (uploads *uploadWorkload) read(ctx context.Context, caller *actor) error {
	if len(uploads.unpublished) > 0 && caller.timeout == 0 && rand.IntN(4) == 0 {
		if stalled := pickRandom(virtual.GetRandom(), uploads.unpublished...); virtual.GetElapsed() > stalled.openTime+stalledUploadAge {
			// Neither open changes the upload's own file.
			file, err := caller.OpenFile(ctx, stalled.path, os.O_WRONLY|os.O_CREATE|pickRandom(virtual.GetRandom(), 0, os.O_EXCL), 0o644)
			if err == nil {
				err = file.Close()
			}
			if err != nil && !errors.Is(err, syscall.EEXIST) {
				return err
			}
		}
	}
	return newRegisterReader(uploads.filePath, uploads.fileSize)(ctx, caller)
}

func (uploads *uploadWorkload) change(ctx context.Context, caller *actor) error {
	directory := uploads.directoryPrefix + strings.ReplaceAll(caller.name, "/", "-")
	if _, err := caller.Resolve(ctx, directory); errors.Is(err, syscall.ENOENT) {
		if err := caller.Mkdir(ctx, directory, 0o755); err != nil && !errors.Is(err, syscall.EEXIST) {
			return err
		}
	}
	current := &operation{kind: kindWrite, value: caller.newValue()}
	path, content := fmt.Sprint(directory, "/", current.value), encodeContent(current.value, uploads.fileSize)
	if onUpload := caller.run.onUpload; onUpload != nil {
		onUpload(caller.run.network.hosts[virtual.GetProcess().Name])
	}
	file, err := caller.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	started := &upload{path: path, openTime: virtual.GetElapsed()}
	uploads.unpublished = append(uploads.unpublished, started)
	defer func() {
		uploads.unpublished = slices.DeleteFunc(uploads.unpublished, func(other *upload) bool { return other == started })
	}()
	firstSize := pickRandom(virtual.GetRandom(), len(content), len(content)/2)
	_, err = file.Write(content[:firstSize])
	closeErr := file.Close()
	if err != nil {
		return err
	}
	if closeErr != nil {
		waitForSession(ctx, caller, directory)
		if attributes, err := caller.Resolve(ctx, path); errors.Is(err, syscall.ENOENT) || err == nil && attributes.Inode != file.Handle().Inode() {
			caller.run.outcome.Counts["lost create without a file"]++
		}
	}
	if err := appendContent(ctx, caller, path, content[firstSize:]); err != nil {
		return err
	}
	return caller.record(current, func() error {
		err := caller.Rename(ctx, path, uploads.filePath)
		if errors.Is(err, syscall.ENOENT) && closeErr != nil {
			return closeErr
		}
		return err
	})
}

// partitionUpload cuts off the region of the next upload just before its create, until its lease or its session has expired.
func (injected *fault) partitionUpload() {
	if injected.onUpload != nil {
		return
	}
	var target *host
	injected.duration = pickRandom(injected.random, 2*volume.LeaseTerm, volume.SessionTerm+2*volume.LeaseTerm)
	injected.onUpload = func(uploader *host) {
		if target == nil {
			target = uploader
			injected.begin("%s", target.region)
		}
	}
	defer func() { injected.onUpload = nil }()
	isAffected := func(path route) bool {
		return target != nil && (path.from.region == target.region) != (path.to.region == target.region)
	}
	defer injected.network.addFault(&linkFault{isAffected: isAffected, isBlocked: true})()
	if waitUntil(volume.LeaseTerm, func() bool { return target != nil }) {
		time.Sleep(injected.duration)
	}
}

// waitForSession returns when caller can list directory again, or after recoveryTimeout.
func waitForSession(ctx context.Context, caller *actor, directory string) {
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(recoveryTimeout / 100) {
		if _, err := caller.ReadDir(ctx, directory); err == nil {
			return
		}
	}
}

// appendContent opens nothing if content is empty.
func appendContent(ctx context.Context, caller *actor, path string, content []byte) error {
	if len(content) == 0 {
		return nil
	}
	file, err := caller.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return cmp.Or(err, file.Close())
}
