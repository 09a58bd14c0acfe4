package chunkclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// smallStreamCount bounds the streams of small chunks to one node. One goroutine of the node decrypts and verifies each, at about
// 20,000 chunks of 16 KiB per second. Only a bulk load has enough bytes in flight to open a second. See journal/backups.md.
const smallStreamCount = 4

const (
	// probeInterval is how long calls may go unanswered before their node is probed.
	probeInterval = 300 * time.Millisecond
	// probeTimeout is the limit of a prompt node. A slow one gets twice the duration of its last probe on top.
	probeTimeout = 1500 * time.Millisecond
	// maxProbeTimeout applies to a node that is down. It is the longest round trip at which a session lives.
	maxProbeTimeout = volume.SessionTerm / 2
	// slowPeriod is how long a node counts as slow after a probe exceeded probeTimeout.
	// Under packet loss most probes are prompt, while transfers of many packets are not.
	slowPeriod = 10 * time.Second
	// streamIdleTimeout is how long an unused stream stays open.
	streamIdleTimeout = 5 * time.Minute
)

var errProbeTimeout = errors.New("no reply to a probe")

// connections end when their node is declared down, and are replaced when it is up again.
type connections struct {
	ctx            context.Context
	cancel         context.CancelFunc
	uploads, reads *chunklink.Link
}

// link detects the failure of one node. A slow call proves nothing, because the
// node may be waiting for a disk or a peer, so the node is probed on another
// connection. One failed probe cancels all calls to the node, and later calls
// skip it until a probe succeeds. A node that answers slowly, or is on probation,
// is used only if no other is left. An idle link to a prompt node sends nothing.
type link struct {
	connections
	callCount int
	// isSuspect means that a call has failed since the last probe.
	isSuspect bool
	lastReply time.Time
	// slowProbeDuration is that of the last answered probe if it exceeded probeTimeout, and otherwise 0.
	slowProbeDuration time.Duration
	// slowUntil is zero unless the node is slow. The first probe after that time clears it.
	slowUntil   time.Time
	probation   probation
	isMonitored bool
	wakeSignal  chan struct{}
}

// isImpairedLocked reports whether node is down, slow or on probation.
func (client *Client) isImpairedLocked(node volume.NodeID) bool {
	link := client.mu.links[node]
	return link != nil && (link.ctx.Err() != nil || !link.slowUntil.IsZero() || link.probation.isActive())
}

func (client *Client) getProbeTimeout(node volume.NodeID) time.Duration {
	client.mu.Lock()
	defer client.mu.Unlock()
	link := client.mu.links[node]
	if link.ctx.Err() != nil {
		return maxProbeTimeout
	}
	return probeTimeout + 2*link.slowProbeDuration
}

// useLink runs use unless node is down, and has the node monitored meanwhile.
func (client *Client) useLink(node volume.NodeID, use func(connections) error) error {
	link, connections := client.beginCall(node)
	if connections.ctx.Err() != nil {
		client.endCall(link, nil)
		return fmt.Errorf("%w: node %d does not answer", ErrUnavailable, node)
	}
	err := use(connections)
	client.endCall(link, err)
	if err != nil {
		return fmt.Errorf("node %d: %w", node, err)
	}
	return nil
}

// callNode runs call with a context that also ends when node is declared down.
func (client *Client) callNode(ctx context.Context, node volume.NodeID, call func(context.Context) error) error {
	return client.useLink(node, func(connections connections) error {
		callCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(connections.ctx, cancel)()
		return call(callCtx)
	})
}

// CallNode runs a unary call on a connection to node. Its context also ends after chunk.TransferTimeout, or when node is declared down.
func (client *Client) CallNode(ctx context.Context, node volume.NodeID, call func(context.Context, grpc.ClientConnInterface) error) error {
	ctx, cancel := context.WithTimeout(ctx, chunk.TransferTimeout)
	defer cancel()
	return client.callNode(ctx, node, func(ctx context.Context) error {
		return call(ctx, client.config.Pool.Get(node, transport.ClassMetadata))
	})
}

func (client *Client) openLinkLocked(node volume.NodeID, link *link) {
	link.ctx, link.cancel = context.WithCancel(client.ctx)
	open := func(method string, onResults func(*chunkpb.TransferResults)) *chunklink.Link {
		opened := chunklink.New(link.ctx, chunklink.Config{
			Node: node, Pool: client.config.Pool, Method: method, IdleTimeout: streamIdleTimeout, OnResults: onResults,
			SmallStreamCount: smallStreamCount,
		})
		client.startWorkerLocked(opened.Wait)
		return opened
	}
	link.uploads, link.reads = open(chunkpb.Chunks_Upload_FullMethodName, client.checkDigest), open(chunkpb.Chunks_Read_FullMethodName, nil)
}

func (client *Client) beginCall(node volume.NodeID) (*link, connections) {
	client.mu.Lock()
	defer client.mu.Unlock()
	nodeLink := client.mu.links[node]
	if nodeLink == nil {
		nodeLink = &link{wakeSignal: make(chan struct{}, 1)}
		client.openLinkLocked(node, nodeLink)
		client.mu.links[node] = nodeLink
	}
	nodeLink.callCount++
	if !nodeLink.isMonitored {
		nodeLink.lastReply = time.Now()
		nodeLink.isMonitored = client.startWorkerLocked(func() { client.monitorLink(node, nodeLink) })
	}
	return nodeLink, nodeLink.connections
}

func (client *Client) endCall(link *link, err error) {
	client.mu.Lock()
	defer client.mu.Unlock()
	link.callCount--
	if !errors.Is(err, ErrUnavailable) {
		link.lastReply = time.Now()
	} else if !link.isSuspect {
		link.isSuspect = true
		wait.Notify(link.wakeSignal)
	}
}

// monitorLink runs while the node has calls, or is impaired.
func (client *Client) monitorLink(node volume.NodeID, link *link) {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-link.wakeSignal:
		case <-client.ctx.Done():
			return
		}
		member := clustermap.GetNode(client.config.ClusterMap(), node)
		isRemoved := member == nil || clustermap.IsRemoved(member)
		client.mu.Lock()
		needsProbe := link.isSuspect || client.isImpairedLocked(node) && !isRemoved
		isSilent := time.Since(link.lastReply) >= probeInterval/2
		link.isMonitored = needsProbe || link.callCount > 0
		isMonitored := link.isMonitored
		client.mu.Unlock()
		if !isMonitored {
			return
		}
		if needsProbe || isSilent {
			client.probeLink(node, link)
			// Bounds the probe rate when calls keep failing on a node that is up.
			_ = wait.Sleep(client.ctx, minRetryDelay)
		}
	}
}

func (client *Client) probeLink(node volume.NodeID, link *link) {
	start := time.Now()
	err := client.fetchHealth(client.ctx, node)
	client.mu.Lock()
	defer client.mu.Unlock()
	duration := time.Since(start)
	if duration >= probeTimeout {
		link.slowUntil, client.mu.health.choices = time.Now().Add(slowPeriod), groupChoices{}
	} else if !link.slowUntil.IsZero() && time.Now().After(link.slowUntil) {
		link.slowUntil, client.mu.health.choices = time.Time{}, groupChoices{}
	}
	if err == nil && link.probation.recordProbe(duration, time.Now()) {
		client.mu.health.choices = groupChoices{}
	}
	// A congested path can lose the probe and still deliver results.
	if recent := time.Now().Add(-probeTimeout / 2); errors.Is(err, errProbeTimeout) && (link.uploads.HasResultSince(recent) || link.reads.HasResultSince(recent)) {
		return
	}
	link.isSuspect, link.slowProbeDuration = false, 0
	if err == nil && duration > probeTimeout {
		link.slowProbeDuration = duration
	}
	switch wasDown := link.ctx.Err() != nil; {
	case client.ctx.Err() != nil || wasDown == (err != nil):
		return
	case wasDown:
		client.config.Logger.Info("chunk store answers again", "node", node)
		client.openLinkLocked(node, link)
		if client.isLocal(clustermap.GetNode(client.config.ClusterMap(), node)) {
			link.probation = startProbation(time.Now())
		}
	default:
		client.config.Logger.Warn("chunk store does not answer", "node", node, "error", err)
		link.cancel()
	}
	client.mu.health.choices = groupChoices{}
}
