package chunkclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/stack"
	"github.com/kivane/kivo/internal/volume"
)

// Uploads count as delayed while one is older than delayThreshold, and for delayMemory
// after such a one. A shard recovers an unconfirmed upload after a second.
const (
	delayThreshold = 500 * time.Millisecond
	delayMemory    = time.Second
)

// UploadOptions say what an upload does while space is short.
type UploadOptions struct {
	// IsDeferrable makes it fail with ErrNoSpace well before the uploads of clients do.
	IsDeferrable bool
	// ReturnsForSpace makes it fail with ErrSpaceAwaited instead of waiting. The caller repeats it for at most MaxSpaceWait.
	ReturnsForSpace bool
}

// Upload is a chunk on its way to two regions.
type Upload struct {
	reference *metapb.ChunkReference
	done      chan struct{}
	err       error
	isDelayed bool
}

// Reference returns the chunk's reference, which no retry changes. It must not be modified.
func (upload *Upload) Reference() *metapb.ChunkReference { return upload.reference }

// IsDelayed reports whether uploads of this size were queueing when this one began, or recovery might be unable to roll it back.
// Its reference should then be committed only after it is durable.
func (upload *Upload) IsDelayed() bool { return upload.isDelayed }

// Done is closed when the chunk is durable or the upload has failed.
func (upload *Upload) Done() <-chan struct{} { return upload.done }

// Err returns why the upload failed, or nil if it is durable or still in progress.
func (upload *Upload) Err() error {
	select {
	case <-upload.done:
		return upload.err
	default:
		return nil
	}
}

// Wait returns nil once two regions have synced the chunk.
func (upload *Upload) Wait(ctx context.Context) error {
	select {
	case <-upload.done:
		return upload.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Upload starts storing data as a new chunk of the token's session, and returns
// without waiting for the network. data must never be modified afterwards.
// Ending ctx abandons the upload. Counters increase in the order of calls.
//
// After ErrUnavailable the caller must upload data again. A chunk's ID names its group, and is usable only for chunk.UploadTimeout.
func (client *Client) Upload(ctx context.Context, token *metapb.SessionToken, inode volume.InodeID, data []byte, options UploadOptions) *Upload {
	reference := client.makeReference(volume.SessionID(token.GetSession()), client.lastCounter.Add(1), inode, data)
	upload := &Upload{reference: reference.ToMessage(), done: make(chan struct{})}
	upload.reference.Ticket = token.GetChunkTicket()
	client.mu.Lock()
	defer client.mu.Unlock()
	upload.isDelayed = client.isDelayedLocked(reference)
	isStarted := client.startWorkerLocked(func() {
		stack.Reserve()
		defer close(upload.done)
		upload.err = client.storeOrLeaveGroup(ctx, token, reference, data, options)
	})
	if !isStarted {
		upload.err = errClosed
		close(upload.done)
	}
	return upload
}

func (client *Client) isDelayedLocked(reference chunk.Reference) bool {
	class := chunk.GetSizeClass(reference.Size)
	if lastTime := client.lastDelayTimes[class].Load(); lastTime != nil && time.Since(*lastTime) < delayMemory {
		return true
	}
	clusterMap := client.config.ClusterMap()
	link := client.getLocalLinkLocked(clusterMap, reference.Group)
	return link != nil && link.uploads.GetDelay(class) > delayThreshold || client.mayLackRefusalsLocked(clusterMap, reference.Group)
}

// UploadAs stores data under the given ID and returns once it is durable. It requires a node's credentials.
func (client *Client) UploadAs(
	ctx context.Context, session volume.SessionID, counter uint64, inode volume.InodeID, data []byte, options UploadOptions,
) (*metapb.ChunkReference, error) {
	reference := client.makeReference(session, counter, inode, data)
	if err := client.storeOrLeaveGroup(ctx, nil, reference, data, options); err != nil {
		return nil, err
	}
	return reference.ToMessage(), nil
}

func (client *Client) makeReference(session volume.SessionID, counter uint64, inode volume.InodeID, data []byte) chunk.Reference {
	return chunk.Reference{
		ID:       chunk.ID{Group: client.chooseGroup(len(data)), Session: session, Counter: counter},
		Inode:    inode,
		Size:     len(data),
		Checksum: chunk.ComputeChecksum(data),
	}
}

// storeOrLeaveGroup returns errGroupUnusable if data should be uploaded again, to another group.
func (client *Client) storeOrLeaveGroup(ctx context.Context, token *metapb.SessionToken, reference chunk.Reference, data []byte, options UploadOptions) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(quorumCheckInterval, func() { client.watchQuorum(ctx, reference.Group, cancel) }).Stop()
	err := client.storeChunk(ctx, token, reference, data, options)
	if errors.Is(err, ErrNoSpace) && !options.IsDeferrable && client.waitForOtherGroup(ctx, reference.Group) {
		return errGroupUnusable
	}
	return err
}

func (client *Client) storeChunk(ctx context.Context, token *metapb.SessionToken, reference chunk.Reference, data []byte, options UploadOptions) error {
	if len(data) == 0 || len(data) > volume.MaxChunkSize {
		return fmt.Errorf("%w: data has %d bytes, expected 1 to %d", ErrInvalid, len(data), volume.MaxChunkSize)
	}
	start := time.Now()
	err := client.retry(ctx, chunk.UploadTimeout, func(ctx context.Context) error {
		header := &chunkpb.TransferHeader{
			Reference: reference.ToMessage(), Token: token, IsDeferrable: options.IsDeferrable, IgnoresOpenFiles: client.hasAwaitedOpenFiles(),
		}
		return client.filterNoSpace(client.sendToAnyNode(ctx, reference.Group, header, data), header, start, options)
	})
	if err != nil {
		return fmt.Errorf("upload chunk %v: %w", reference.ID, cmp.Or(context.Cause(ctx), err))
	}
	if time.Since(start) > delayThreshold {
		client.lastDelayTimes[chunk.GetSizeClass(len(data))].Store(new(time.Now()))
	}
	if len(data) <= chunk.MaxSmallSize {
		client.metrics.smallUploadSeconds.Observe(time.Since(start).Seconds())
	}
	client.uploadedSize.Add(uint64(len(data)))
	return nil
}

func (client *Client) sendToAnyNode(ctx context.Context, group chunk.GroupID, header *chunkpb.TransferHeader, data []byte) error {
	placement, err := chunk.GetPlacement(client.config.ClusterMap(), group)
	if err != nil {
		return err
	}
	var failures []error
	for _, node := range client.orderNodes(placement) {
		err := client.useLink(node, func(connections connections) error {
			return connections.uploads.Call(ctx, &chunklink.Request{Header: header, Data: mem.SliceBuffer(data)})
		})
		if !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
			return err
		}
		client.metrics.uploadRetries.Inc()
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
