package chunkclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunklink"
	"github.com/kivane/kivo/internal/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/wait"
)

const (
	// probeInterval is how long calls may go unanswered before their node is probed.
	probeInterval = 300 * time.Millisecond
	probeTimeout  = 1500 * time.Millisecond
	// streamIdleTimeout is how long an unused upload stream stays open.
	streamIdleTimeout = 5 * time.Minute
)

// link detects the failure of one node. A slow call proves nothing, because the
// node may be waiting for a disk or a peer, so the node is probed on another
// connection. One failed probe cancels all calls to the node, and later calls
// skip it until a probe succeeds. An idle link sends nothing.
type link struct {
	// ctx ends when the node is declared down. It and uploads are replaced when the node is up again.
	ctx       context.Context
	cancel    context.CancelFunc
	uploads   *chunklink.Link
	callCount int
	// isSuspect means that a call has failed since the last probe.
	isSuspect   bool
	lastReply   time.Time
	isMonitored bool
	wakeSignal  chan struct{}
}

func (client *Client) isDownLocked(node volume.NodeID) bool {
	link := client.mu.links[node]
	return link != nil && link.ctx.Err() != nil
}

// callNode runs call with a context that also ends when node is declared down.
func (client *Client) callNode(ctx context.Context, node volume.NodeID, call func(context.Context) error) error {
	link, linkCtx, _ := client.beginCall(node)
	if linkCtx.Err() != nil {
		client.endCall(link, nil)
		return makeDownError(node)
	}
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(linkCtx, cancel)()
	err := call(callCtx)
	client.endCall(link, err)
	if err != nil {
		return fmt.Errorf("node %d: %w", node, err)
	}
	return nil
}

// sendChunk makes one attempt to upload a chunk through node.
func (client *Client) sendChunk(ctx context.Context, node volume.NodeID, header *chunkpb.UploadHeader, data []byte) (err error) {
	link, linkCtx, uploads := client.beginCall(node)
	if linkCtx.Err() != nil {
		client.endCall(link, nil)
		return makeDownError(node)
	}
	result := make(chan error, 1)
	uploads.Send(&chunklink.Request{Header: header, Data: mem.SliceBuffer(data), Abandoned: ctx.Done(), Done: func(err error) { result <- err }})
	select {
	case err = <-result:
	case <-ctx.Done():
		err = fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	client.endCall(link, err)
	if err != nil {
		return fmt.Errorf("node %d: %w", node, err)
	}
	return nil
}

func makeDownError(node volume.NodeID) error {
	return fmt.Errorf("%w: node %d does not answer", ErrUnavailable, node)
}

func (client *Client) openLinkLocked(node volume.NodeID, link *link) {
	link.ctx, link.cancel = context.WithCancel(client.ctx)
	link.uploads = chunklink.New(link.ctx, chunklink.Config{
		Node: node, Pool: client.config.Pool, Method: chunkpb.Chunks_Upload_FullMethodName, IdleTimeout: streamIdleTimeout, OnResults: client.checkDigest,
	})
	client.startWorkerLocked(link.uploads.Wait)
}

func (client *Client) beginCall(node volume.NodeID) (*link, context.Context, *chunklink.Link) {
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
	return nodeLink, nodeLink.ctx, nodeLink.uploads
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

// monitorLink runs while the node has calls or is down.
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
		isInDoubt := link.isSuspect || link.ctx.Err() != nil && !isRemoved
		isSilent := time.Since(link.lastReply) >= probeInterval/2
		link.isMonitored = isInDoubt || link.callCount > 0
		isMonitored := link.isMonitored
		client.mu.Unlock()
		if !isMonitored {
			return
		}
		if isInDoubt || isSilent {
			client.recordProbe(node, link, client.fetchHealth(client.ctx, node))
			// Bounds the probe rate when calls keep failing on a node that is up.
			_ = wait.Sleep(client.ctx, minRetryDelay)
		}
	}
}

func (client *Client) recordProbe(node volume.NodeID, link *link, err error) {
	client.mu.Lock()
	defer client.mu.Unlock()
	link.isSuspect = false
	switch wasDown := link.ctx.Err() != nil; {
	case client.ctx.Err() != nil || wasDown == (err != nil):
		return
	case wasDown:
		client.config.Logger.Info("chunk store answers again", "node", node)
		client.openLinkLocked(node, link)
	default:
		client.config.Logger.Warn("chunk store does not answer", "node", node, "error", err)
		link.cancel()
	}
	client.mu.health.choices = groupChoices{}
}
