package control

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// A cluster version takes effect in three steps, each of which a new leader or a restarted node repeats:
//
//  1. A command names the version, once every node supports it. This raises the control log's version, and ends the chance to downgrade.
//  2. The control leader raises the version of every shard, and then logs the version as active.
//  3. Nodes and clients learn the active version from the results of commands and renewals.
//
// So every log has a version before any node or client acts on it.

const (
	// versionPollInterval is the period at which a node asks for the active version, until that is its own latest.
	versionPollInterval = time.Second
	// initialVersionTimeout bounds the wait of a new volume for its nodes' versions. It is below peerAttemptTimeout.
	initialVersionTimeout = 4 * time.Second
)

var errInitialVersionInactive = errors.New("the shards of the new volume do not all have its cluster version yet")

// getActiveVersion returns the version that every log is known to have, or to reach with its next entry.
func (state *state) getActiveVersion() volume.ClusterVersion {
	return max(volume.ClusterVersion(state.shared.ActiveVersion), volume.BaseClusterVersion)
}

func (state *state) activateVersion(version uint32) {
	if state.getVersion().HasActivation() {
		state.shared.ActiveVersion = max(state.shared.ActiveVersion, min(version, state.shared.ClusterVersion))
	}
}

// isEmpty reports whether no command has applied. Every node of any version starts by offering a token key.
func (state *state) isEmpty() bool {
	return state.shared.ClusterVersion == 0 && len(state.shared.TokenKey) == 0 && state.shared.LastSession == 0
}

// canOpenSession delays sessions while an activation is in progress that clients need, such as the first one of a new volume.
func (state *state) canOpenSession() bool {
	return !state.isEmpty() && state.getActiveVersion() >= min(state.getVersion(), volume.PreviousClusterVersion)
}

func (replica *replica) isEmpty() bool {
	replica.mu.Lock()
	defer replica.mu.Unlock()
	return replica.mu.state.isEmpty()
}

// selectCommandVersion returns the version that a command names unless it finalizes an upgrade.
// That is BaseClusterVersion, except that the first command of a volume names the latest version of its nodes,
// or that of the previous release if one of them is older or does not answer.
func (replica *replica) selectCommandVersion(ctx context.Context) (volume.ClusterVersion, error) {
	if !replica.isEmpty() {
		return volume.BaseClusterVersion, nil
	}
	// The replica may only be behind.
	if _, err := replica.group.ReadIndex(ctx); err != nil || !replica.isEmpty() {
		return volume.BaseClusterVersion, err
	}
	queryCtx, cancel := context.WithTimeout(ctx, initialVersionTimeout)
	defer cancel()
	for {
		version, err := replica.service.findCommonVersion(queryCtx)
		if err == nil {
			return version, nil
		}
		if errors.As(err, new(olderNodesError)) || wait.Sleep(queryCtx, retryInterval) != nil {
			if ctx.Err() == nil {
				replica.service.config.Logger.Warn("the new volume needs `kivo upgrade finalize`", "error", err)
			}
			return min(volume.PreviousClusterVersion, replica.service.config.SupportedVersion), ctx.Err()
		}
	}
}

// activateVersions makes each version of the control log the active one, until leadership ends.
func (leader *leader) activateVersions() {
	config := leader.replica.service.config
	for {
		var version volume.ClusterVersion
		if leader.replica.waitForState(leader.ctx, func(state *state) bool {
			version = state.getVersion()
			return version > state.getActiveVersion()
		}) != nil {
			return
		}
		raiseVersion := func(ctx context.Context, shard volume.ShardID) error {
			return config.Shards.RaiseVersion(ctx, shard, version)
		}
		if !leader.runInEveryShard("raise the cluster version", raiseVersion) {
			return
		}
		command := &controlpb.Command{Kind: &controlpb.Command_ActivateVersion{ActivateVersion: uint32(version)}}
		if _, err := leader.replica.commitCommand(leader.ctx, command); err != nil {
			_ = wait.Sleep(leader.ctx, retryInterval)
		}
	}
}

// GetClusterVersion returns the active version as far as this node knows it. Every log has that version, and
// the node's data directory is closed to builds that lack it. The result is BaseClusterVersion after a restart, and only rises.
func (service *Service) GetClusterVersion() volume.ClusterVersion {
	return max(volume.ClusterVersion(service.activeVersion.Load()), volume.BaseClusterVersion)
}

// followActiveVersion reads the version through the log, because a local replica may hold a history that a restore has discarded.
func (service *Service) followActiveVersion(ctx context.Context) {
	for service.GetClusterVersion() < service.config.SupportedVersion {
		delay := versionPollInterval
		if result, err := service.executeCommand(ctx, &controlpb.Command{}); err != nil {
			delay = retryInterval
		} else if err := service.adoptVersion(volume.ClusterVersion(result.GetActiveVersion())); err != nil {
			service.config.Logger.Warn("the active cluster version was not adopted", "error", err)
		} else if result.GetClusterVersion() > max(result.GetActiveVersion(), uint32(volume.BaseClusterVersion)) {
			delay = retryInterval // The activation is in progress.
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (service *Service) adoptVersion(version volume.ClusterVersion) error {
	if version <= service.GetClusterVersion() {
		return nil
	}
	if err := version.CheckSupported(); err != nil {
		return err
	}
	if err := service.config.RaiseDataFormat(version); err != nil {
		return fmt.Errorf("raise the data directory to version %d: %w", version, err)
	}
	service.activeVersion.Store(uint32(version))
	service.config.Logger.Info("cluster version is active", "version", version)
	return nil
}
