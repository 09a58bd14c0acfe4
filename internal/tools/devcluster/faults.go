package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/tools/netsim"
)

// Action is the first argument of `kivo dev fault`. All actions are idempotent.
type Action string

// The actions. Partition, Delay and Heal take the targets of netsim.Partitions. The
// others take a node, a region or "all" for their nodes, or, up to Resume, a mount.
const (
	Partition Action = "partition"
	Delay     Action = "delay"
	Heal      Action = "heal"
	Kill      Action = "kill"
	Stop      Action = "stop"
	Start     Action = "start"
	Pause     Action = "pause"
	Resume    Action = "resume"
	Wipe      Action = "wipe"
	FailDisk  Action = "fail-disk"
	Snapshot  Action = "snapshot"
	Restore   Action = "restore"
)

// ListActions returns the names of all actions.
func ListActions() []string {
	var names []string
	for _, action := range []Action{Partition, Delay, Heal, Kill, Stop, Start, Pause, Resume, Wipe, FailDisk, Snapshot, Restore} {
		names = append(names, string(action))
	}
	return names
}

type operation func(*member, context.Context) error

var processActions = map[Action]struct {
	operation operation
	needsDisk bool
}{
	Kill:     {(*member).kill, false},
	Stop:     {(*member).stop, false},
	Start:    {(*member).start, false},
	Pause:    {(*member).pause, false},
	Resume:   {(*member).resume, false},
	Wipe:     {(*member).wipe, true},
	FailDisk: {(*member).failDisk, true},
	Snapshot: {(*member).takeSnapshot, true},
	Restore:  {(*member).restoreSnapshot, true},
}

// injectFault uses delay only for the action Delay.
func (cluster *controller) injectFault(ctx context.Context, action Action, target string, delay time.Duration) error {
	slog.Info("fault", "action", action, "target", target)
	if err := cluster.addNewNodes(); err != nil {
		return err
	}
	if cluster.network.isDirectInRegion && (action == Partition || action == Delay) && !isBetweenRegions(target) {
		return fmt.Errorf("the target of %s is %q: with --direct-in-region, expected regions only (east, east-west, east>west)", action, target)
	}
	switch action {
	case Partition:
		return cluster.network.Partition(target)
	case Delay:
		return cluster.network.Delay(target, delay)
	case Heal:
		return cluster.network.Heal(target)
	}
	definition, isKnown := processActions[action]
	if !isKnown {
		return fmt.Errorf("unknown action %q: expected one of %s", action, strings.Join(ListActions(), ", "))
	}
	nodes, mounts := cluster.listMembers()
	members := slices.DeleteFunc(slices.Concat(nodes, mounts), func(member *member) bool {
		return target != member.Name && (member.isMount || (target != member.Region && target != netsim.AllTargets))
	})
	if len(members) == 0 {
		return fmt.Errorf("unknown target %q: expected a region (east), a node (east-node-0), a mount (east-0) or all", target)
	}
	if definition.needsDisk && members[0].isMount {
		return fmt.Errorf("%s needs a node or a region, but %s is a mount", action, target)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err := applyToAll(ctx, members, definition.operation)
	if action == Wipe {
		for _, member := range members {
			cluster.network.discardSentData(member.Name)
		}
	}
	return err
}

// isBetweenRegions reports whether target names no host, so that it matches no traffic within a region.
func isBetweenRegions(target string) bool {
	names := strings.FieldsFunc(target, func(separator rune) bool { return strings.ContainsRune("->"+netsim.AnyHost, separator) })
	return !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(netsim.Regions(), name) })
}

// applyToAll runs operation on all members concurrently.
func applyToAll(ctx context.Context, members []*member, operation operation) error {
	failures := make([]error, len(members))
	var operations sync.WaitGroup
	for index, member := range members {
		operations.Go(func() {
			member.operationMu.Lock()
			defer member.operationMu.Unlock()
			failures[index] = operation(member, ctx)
		})
	}
	operations.Wait()
	return errors.Join(failures...)
}
