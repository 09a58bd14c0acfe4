package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/node/health"
	"github.com/kivane/kivo/internal/node/membership"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	handoffTimeout = 2 * time.Second
	// healthTimeout covers the rebuild of an empty disk, and the repair of chunks.
	healthTimeout = 2 * time.Minute
)

// adminMachine does what an operator's commands do. No fault stops it.
type adminMachine struct {
	machine
	endpoint  transport.Endpoint
	collector *health.Collector
	// operations counts the tasks of startReplacement and startUpgrade.
	operations sync.WaitGroup
}

func (run *scenario) startAdmin() *adminMachine {
	admin := &adminMachine{machine: machine{host: run.network.addHost("admin", netsim.Regions()[0])}}
	run.startProcess(&admin.machine, func() error {
		settings, err := config.LoadClient(filepath.Join(run.directory, provision.AdminFileName))
		if err != nil {
			return err
		}
		if admin.endpoint, err = transport.LoadEndpoint(settings); err != nil {
			return err
		}
		admin.endpoint.Dial = admin.dial
		admin.collector, err = health.NewCollector(admin.endpoint)
		return err
	})
	return admin
}

// handOff asks node to move the subtree of directory to region. Another fault may make that fail.
func (admin *adminMachine) handOff(node volume.NodeID, directory client.Inode, region volume.Region, isPinned bool) {
	admin.process.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), handoffTimeout)
		defer cancel()
		request := &metapb.SetOwnerRequest{Inode: uint64(directory), AssignedRegion: new(uint32(region)), IsPinned: isPinned}
		_, _ = metapb.NewOwnershipClient(admin.collector.Pool.Get(node, transport.ClassMetadata)).SetOwner(ctx, request)
	})
}

// startReplacement adds spareMember, calls startSpare and drains the first node of its region. It repeats each step until it succeeds.
func (admin *adminMachine) startReplacement(startSpare func()) {
	const attemptTimeout = 5 * time.Second
	repeatStep := func(step func(context.Context, *membership.Client) error) {
		for isDone := false; !isDone; time.Sleep(pollInterval) {
			ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
			if members, err := membership.Connect(ctx, admin.endpoint); err == nil {
				isDone = step(ctx, members) == nil
				members.Close()
			}
			cancel()
		}
	}
	admin.operations.Add(1)
	admin.process.Go(func() {
		defer admin.operations.Done()
		repeatStep(func(ctx context.Context, members *membership.Client) error {
			if _, err := members.FindNode(spareMember.Name); err == nil {
				return nil
			}
			return members.AddNode(ctx, members.NewNode(0, spareMember.Name, spareMember.Address))
		})
		startSpare()
		repeatStep(func(ctx context.Context, members *membership.Client) error {
			replaced, err := members.FindNode(getNodeName(spareMember.Region))
			if err != nil {
				return err
			}
			return members.DrainNode(ctx, replaced, func(*membershippb.DrainProgress) {})
		})
	})
}

// trustUnconfirmableDisks does what the runbook says for a node whose only witness has lost its disk. No fault rolls a disk back.
func (run *scenario) trustUnconfirmableDisks() {
	const waitDuration = 5 * time.Second
	time.Sleep(waitDuration)
	for _, target := range run.nodes {
		if run.wipedNode == nil || run.wipedNode.node == nil || target.node == nil ||
			!slices.Equal(target.node.GetRaftStatus().AwaitedNodes, []volume.NodeID{run.wipedNode.node.ID}) {
			continue
		}
		// Like the command, the administrator first reads the current map, because the node may have been added.
		pollCtx, cancelPoll := context.WithTimeout(context.Background(), time.Second)
		_, _ = run.admin.collector.WaitUntilHealthy(pollCtx)
		cancelPoll()
		ctx, cancel := context.WithTimeout(context.Background(), waitDuration)
		admin := membershippb.NewMembershipAdminClient(run.admin.collector.Pool.Get(target.node.ID, transport.ClassMetadata))
		_, err := admin.TrustDisk(ctx, &membershippb.TrustDiskRequest{})
		cancel()
		run.trace("trust-disk %s: %v", target.name, err)
		run.outcome.Counts["trust-disk"]++
	}
}

// checkCluster fails unless the operations finish, the cluster becomes healthy,
// the replicas of each group are equal and fsck finds no problem.
func (admin *adminMachine) checkCluster() error {
	return admin.call(2*healthTimeout, func(ctx context.Context) error {
		admin.operations.Wait()
		ctx, cancel := context.WithTimeout(ctx, healthTimeout)
		defer cancel()
		if _, err := admin.collector.WaitUntilHealthy(ctx); err != nil {
			return err
		}
		if err := admin.compareReplicas(ctx); err != nil {
			return err
		}
		report, err := fsck.CheckCluster(ctx, admin.endpoint, "", false)
		if err == nil && report.ProblemCount > 0 {
			return fmt.Errorf("fsck found %d problems: %v", report.ProblemCount, report.Problems)
		}
		return err
	})
}

func (admin *adminMachine) compareReplicas(ctx context.Context) error {
	members, err := membership.Connect(ctx, admin.endpoint)
	if err != nil {
		return err
	}
	defer members.Close()
	for _, group := range raftgroup.GetGroupIDs(members.GetMap()) {
		comparison, err := members.CompareReplicas(ctx, group)
		if err != nil {
			return fmt.Errorf("compare the replicas of %v: %w", group, err)
		}
		if comparison.GetDistinctCount() != 1 {
			return fmt.Errorf("the replicas of %v have %d distinct states at index %d", group, comparison.GetDistinctCount(), comparison.GetIndex())
		}
	}
	return nil
}
