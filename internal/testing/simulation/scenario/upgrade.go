package main

import (
	"context"
	"fmt"
	"time"

	"github.com/kivane/kivo/internal/node/upgrade"
	"github.com/kivane/kivo/internal/volume"
)

// upgradePeriod selects the seeds whose volume starts at PreviousClusterVersion, and is finalized under faults.
const upgradePeriod = 4

// startUpgrade restarts each node with the latest version. It then starts a task that repeats the
// finalization until it succeeds, from a random time in the period of the faults on.
func (run *scenario) startUpgrade() error {
	const attemptTimeout = 5 * time.Second
	run.supportedVersion = volume.LatestClusterVersion
	for _, target := range run.nodes {
		if err := run.admin.checkVersion(volume.PreviousClusterVersion); err != nil {
			return err
		}
		(&fault{scenario: run, random: run.random}).stopAndRestart(target)
	}
	if err := run.admin.checkVersion(volume.PreviousClusterVersion); err != nil {
		return err
	}
	delay := pickDuration(run.random, 0, faultDuration)
	run.admin.operations.Add(1)
	run.admin.process.Go(func() {
		defer run.admin.operations.Done()
		for time.Sleep(delay); ; time.Sleep(pollInterval) {
			ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
			_, err := upgrade.Finalize(ctx, run.admin.endpoint)
			cancel()
			if run.trace("finalization: %v", err); err == nil {
				run.outcome.Counts["finalization"]++
				return
			}
			run.outcome.Counts["finalization attempt that failed"]++
		}
	})
	return nil
}

// checkVersion fails unless the cluster becomes healthy with the expected cluster version.
func (admin *adminMachine) checkVersion(expected volume.ClusterVersion) error {
	return admin.call(healthTimeout, func(ctx context.Context) error {
		status, err := admin.collector.WaitUntilHealthy(ctx)
		if err == nil && status.ClusterVersion != expected {
			return fmt.Errorf("the cluster version is %d, expected %d", status.ClusterVersion, expected)
		}
		return err
	})
}
