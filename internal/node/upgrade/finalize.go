// Package upgrade is the administrator's side of the finalization of an upgrade. Package control has the protocol.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/kivane/kivo/internal/node/health"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// callTimeout bounds one node's attempt: two commands of the control log, and a query of every node.
	callTimeout  = 15 * time.Second
	startTimeout = 30 * time.Second
	pollInterval = 100 * time.Millisecond
)

// ErrRefused is wrapped by the error of a finalization that has changed nothing, if the control log has answered with an older version.
var ErrRefused = errors.New("the upgrade was not finalized")

// Result describes a finalized upgrade.
type Result struct {
	ClusterVersion volume.ClusterVersion `json:"cluster_version"`
	// WasFinal means that the cluster had the version before the call.
	WasFinal bool `json:"was_final"`
}

// Finalize raises the cluster version to the latest of the nodes' builds, and waits until it is active on every node that
// is not removed. It is idempotent. endpoint needs an admin certificate.
func Finalize(ctx context.Context, endpoint transport.Endpoint) (Result, error) {
	collector, err := health.NewCollector(endpoint)
	if err != nil {
		return Result{}, err
	}
	defer collector.Close()
	result, err := logVersion(ctx, collector, collector.GetStatus(ctx))
	if err != nil {
		return result, err
	}
	return result, waitUntilActive(ctx, collector, result.ClusterVersion)
}

// FinalizeIfOutdated is Finalize for a cluster whose nodes are starting. It retries for up to startTimeout, and
// waits for no node if the version is already final.
func FinalizeIfOutdated(ctx context.Context, endpoint transport.Endpoint) error {
	collector, err := health.NewCollector(endpoint)
	if err != nil {
		return err
	}
	defer collector.Close()
	for deadline := time.Now().Add(startTimeout); ; {
		clusterStatus := collector.GetStatus(ctx)
		if clusterStatus.ClusterVersion >= volume.LatestClusterVersion {
			return nil
		}
		result, err := logVersion(ctx, collector, clusterStatus)
		switch {
		case result.WasFinal:
			return nil
		case err == nil:
			return waitUntilActive(ctx, collector, result.ClusterVersion)
		case time.Now().After(deadline) || wait.Sleep(ctx, pollInterval) != nil:
			return err
		}
	}
}

func logVersion(ctx context.Context, collector *health.Collector, clusterStatus *health.Status) (Result, error) {
	isOlder := func(node health.Node) bool { return node.SupportedVersion < volume.LatestClusterVersion }
	nodes := slices.DeleteFunc(slices.Clone(clusterStatus.Nodes), isOlder)
	if len(nodes) == 0 {
		return Result{}, fmt.Errorf("no node of the new build answers, so it is unknown whether the upgrade is finalized:%s",
			describeLaggingNodes(clusterStatus, volume.LatestClusterVersion))
	}
	isFinal := func(code codes.Code) bool { return code == codes.FailedPrecondition }
	callNode := func(node health.Node) (*controlpb.FinalizeResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		admin := controlpb.NewSessionAdminClient(collector.Pool.Get(node.ID, transport.ClassMetadata))
		return admin.FinalizeUpgrade(ctx, &controlpb.FinalizeRequest{})
	}
	response, failures := transport.CallAnyNode(nodes, transport.NoHedging, isFinal, callNode)
	if failures == nil {
		return Result{volume.ClusterVersion(response.Version), response.WasFinal}, nil
	}
	var causes strings.Builder
	for _, failure := range failures {
		fmt.Fprintf(&causes, "\n  according to %s: %s", failure.Node.Name, strings.ReplaceAll(failure.Message(), "\n", "; "))
	}
	// An earlier attempt that failed otherwise may have proposed its command.
	if isFinal(failures[0].Code()) {
		return Result{}, fmt.Errorf("%w; every node that is not removed must be running the new build:%s", ErrRefused, &causes)
	}
	return Result{}, fmt.Errorf("the finalization may still take effect, so downgrade no node, and repeat the command:%s", &causes)
}

func waitUntilActive(ctx context.Context, collector *health.Collector, version volume.ClusterVersion) error {
	for lagging := describeLaggingNodes(collector.GetStatus(ctx), version); lagging != ""; {
		if wait.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("cluster version %d is final, but not active on every node:%s", version, lagging)
		}
		// A poll that ctx interrupts would report every node as unreachable.
		if next := collector.GetStatus(ctx); ctx.Err() == nil {
			lagging = describeLaggingNodes(next, version)
		}
	}
	return nil
}

// describeLaggingNodes returns a line for each node on which version is not known to be active.
func describeLaggingNodes(clusterStatus *health.Status, version volume.ClusterVersion) (lines string) {
	for _, node := range clusterStatus.Nodes {
		switch {
		case !node.IsReachable:
			lines += fmt.Sprintf("\n  %s is unreachable", node.Name)
		case node.SupportedVersion < version:
			lines += fmt.Sprintf("\n  %s runs build %s, which does not support cluster version %d", node.Name, node.Version, version)
		case node.ActiveVersion < version:
			lines += fmt.Sprintf("\n  %s waits for a shard or for the control log", node.Name)
		}
	}
	return lines
}
