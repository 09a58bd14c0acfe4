package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
)

const (
	// The two names of a job.
	stagedName, queuedName = 0, 1
	// recentJobCount jobs are claimed and read.
	recentJobCount = 4
	// initialJobCount removals make the replicas treat a directory as a queue. As many jobs stay, so that listings are differences.
	initialJobCount = 32
)

// spoolWorkload delivers jobs by rename, and claims them by removal. The number of a job is its operations' directory, and its UID.
type spoolWorkload struct {
	// directories is indexed by stagedName and queuedName.
	directories [2]string
}

func newSpoolWorkload(ctx context.Context, run *scenario, creator *client.Client, prefix string) (*workload, error) {
	spool := &spoolWorkload{[2]string{run.pickPath(prefix + "tmp"), run.pickPath(prefix + "new")}}
	// No job has an open file, so checkSaves is checkNames for each job.
	created := &workload{name: prefix + "spool", read: spool.read, change: spool.change, checkHistory: checkSaves}
	for _, directoryPath := range spool.directories {
		if err := creator.Mkdir(ctx, directoryPath, 0o755); err != nil {
			return created, err
		}
	}
	var group errgroup.Group
	for index := range 2 * initialJobCount {
		group.Go(func() error {
			filePath := fmt.Sprint(spool.directories[queuedName], "/initial-", index)
			if err := creator.Symlink(ctx, "job", filePath); err != nil || index < initialJobCount {
				return err
			}
			return creator.Remove(ctx, filePath)
		})
	}
	return created, group.Wait()
}

func (spool *spoolWorkload) getPath(name, job int) string {
	return fmt.Sprint(spool.directories[name], "/", job)
}

func pickRecentJob(caller *actor) int {
	return int(caller.workload.lastValue) - rand.IntN(recentJobCount)
}

func (spool *spoolWorkload) read(ctx context.Context, caller *actor) error {
	current := &operation{kind: pickRandom(virtual.GetRandom(), kindRead, kindList), name: rand.IntN(2), directory: pickRecentJob(caller)}
	return caller.record(current, func() error {
		if current.kind == kindList {
			entries, err := caller.ReadDir(ctx, spool.directories[current.name])
			if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == fmt.Sprint(current.directory) }) {
				current.value = 1
			}
			return err
		}
		attributes, err := caller.Resolve(ctx, spool.getPath(current.name, current.directory))
		if current.value = attributes.UID; errors.Is(err, syscall.ENOENT) {
			return nil
		}
		return err
	})
}

func (spool *spoolWorkload) change(ctx context.Context, caller *actor) error {
	if err := spool.deliverJob(ctx, caller); err != nil {
		return err
	}
	claim := &operation{kind: kindRemove, name: queuedName, directory: pickRecentJob(caller)}
	return caller.record(claim, func() error {
		err := caller.Remove(ctx, spool.getPath(queuedName, claim.directory))
		if claim.isRefused = errors.Is(err, syscall.ENOENT); claim.isRefused {
			return nil
		}
		return err
	})
}

func (spool *spoolWorkload) deliverJob(ctx context.Context, caller *actor) error {
	value := caller.newValue()
	job := int(value)
	if err := caller.record(&operation{kind: kindCreate, name: stagedName, directory: job, value: value}, func() error {
		staging, err := caller.Resolve(ctx, spool.directories[stagedName])
		if err == nil {
			_, err = caller.Inodes().MakeNode(ctx, staging.Inode, fmt.Sprint(job), client.NewInode{Mode: 0o644, UID: value})
		}
		return err
	}); err != nil {
		return err
	}
	return caller.record(&operation{kind: kindRename, name: stagedName, targetName: queuedName, directory: job}, func() error {
		return caller.Rename(ctx, spool.getPath(stagedName, job), spool.getPath(queuedName, job))
	})
}
