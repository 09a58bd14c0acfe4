package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
)

// newLinkWorkload switches a symbolic link between the directories of the other workloads. Each switch looks like
// a deployment, so regions lease those directories as new trees while they change.
// The value is the number of "." in the target.
func newLinkWorkload(ctx context.Context, run *scenario, creator *client.Client, prefix string) (*workload, error) {
	const separator = "/."
	linkPath, temporaryPrefix := run.pickPath(prefix+"link"), run.pickPath(prefix+"temporary-")
	makeTarget := func(value uint32) string {
		return "../" + pickRandom(virtual.GetRandom(), run.directories...).path + strings.Repeat(separator, int(value))
	}
	created := &workload{name: prefix + "link", checkHistory: checkNames}
	created.read = func(ctx context.Context, caller *actor) error {
		current := &operation{kind: kindRead}
		return caller.record(current, func() error {
			target, err := caller.Readlink(ctx, linkPath)
			current.value = uint32(strings.Count(target, separator))
			return err
		})
	}
	created.change = func(ctx context.Context, caller *actor) error {
		current := &operation{kind: kindWrite, value: caller.newValue()}
		temporaryPath := fmt.Sprint(temporaryPrefix, current.value)
		if err := caller.Symlink(ctx, makeTarget(current.value), temporaryPath); err != nil {
			return err
		}
		return caller.record(current, func() error { return caller.Rename(ctx, temporaryPath, linkPath) })
	}
	return created, creator.Symlink(ctx, makeTarget(0), linkPath)
}
