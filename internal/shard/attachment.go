package shard

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// These bound the unanswered requests of one client in one shard, and their bytes together with those of held responses.
const (
	maxRequestCount = 8192
	maxHeldSize     = 64 << 20
)

// Connection is the ordered stream to one client.
type Connection interface {
	GetSession() volume.SessionID
	// NextID returns a number that increases over the life of the stream.
	NextID() uint64
	// Send queues message without blocking. If it cannot, it ends the stream and sends nothing more.
	Send(message *metapb.ServerMessage)
}

// Attachment is one client's use of one replica.
type Attachment struct {
	replica    *Replica
	connection Connection
	// The replica's mutex guards the remaining fields.
	holder       *lease.Holder
	requestCount int
	heldSize     int
	isDetached   bool
	// waiting holds the calls that wait for admission to the log, in order.
	waiting []waitingCall
}

// Attach connects a client to the replica.
func (replica *Replica) Attach(connection Connection) *Attachment {
	replica.mu.Lock()
	defer replica.mu.Unlock()
	attachment := &Attachment{replica: replica, connection: connection}
	attachment.holder = replica.subleases.Connect(leaseClient{connection})
	session := connection.GetSession()
	replica.attachments[session] = append(replica.attachments[session], attachment)
	return attachment
}

// GetReplica returns the replica that the client is attached to.
func (attachment *Attachment) GetReplica() *Replica { return attachment.replica }

// Detach ends the attachment. Unless the client has returned its subleases, they last until its lease runs out.
func (attachment *Attachment) Detach(isReturned bool) {
	replica := attachment.replica
	replica.mu.Lock()
	defer replica.mu.Unlock()
	attachment.isDetached = true
	session := attachment.connection.GetSession()
	replica.attachments[session] = slices.DeleteFunc(replica.attachments[session], func(other *Attachment) bool { return other == attachment })
	if len(replica.attachments[session]) == 0 {
		delete(replica.attachments, session)
	}
	replica.subleases.Disconnect(attachment.holder, isReturned)
	replica.writeLeases.Prune(attachment.holder, time.Now())
	replica.processFinishedRecalls()
}

// Acknowledge finishes the client's recalls and write leases with these IDs, without blocking. It keeps ids.
func (attachment *Attachment) Acknowledge(ids []uint64) {
	replica := attachment.replica
	if !replica.mu.TryLock() {
		replica.inbox.addAcknowledgement(acknowledgement{attachment, ids})
		return
	}
	defer replica.mu.Unlock()
	attachment.finishRecalls(ids)
	replica.processFinishedRecalls()
}

func (attachment *Attachment) finishRecalls(ids []uint64) {
	now := time.Now()
	for _, id := range ids {
		attachment.replica.subleases.Acknowledge(attachment.holder, id)
		attachment.replica.writeLeases.Return(attachment.holder, id, now)
	}
}

// Renew extends the client's subleases. It returns nil if the client should not use this replica.
func (attachment *Attachment) Renew() *metapb.ShardLease {
	replica := attachment.replica
	replica.mu.Lock()
	defer replica.mu.Unlock()
	if !replica.isServing() {
		return nil
	}
	now := time.Now()
	renewal := &metapb.ShardLease{Shard: uint32(replica.id), Epoch: attachment.holder.GetEpoch(), IsStalled: true}
	if replica.hasLease(now) {
		end := replica.regionLease.getEnd(now)
		renewal.IsStalled = volume.LeaseTerm-end.Sub(now) > stallThreshold
		if !replica.state.IsFenced(attachment.connection.GetSession()) {
			// After a suspend, end can precede the expiry of an earlier renewal.
			renewal.DurationNanoseconds = int64(max(0, min(replica.subleases.Renew(attachment.holder, end, now).Sub(now), end.Sub(now))))
		}
	}
	return renewal
}

// Serve starts request, after the client's earlier operations. Its response is sent on the connection, now or later.
// It does not wait for the mutex, so a busy shard delays neither the stream's heartbeats nor its other shards.
func (attachment *Attachment) Serve(request *metapb.Request) {
	replica := attachment.replica
	current := &call{Request: request, attachment: attachment, startTime: time.Now(), heldSize: request.SizeVT()}
	if replica.mu.TryLock() {
		defer replica.mu.Unlock()
		if !replica.inbox.hasCalls() {
			replica.startCall(current, current.startTime)
			return
		}
	}
	if !replica.inbox.addCall(current) {
		replica.Metrics.shedRequests.Inc()
		current.send(&metapb.Response{Status: metapb.Status_STATUS_UNAVAILABLE})
	}
}

func (replica *Replica) startCall(current *call, now time.Time) {
	attachment, request := current.attachment, current.Request
	if attachment.isDetached {
		return
	}
	attachment.requestCount++
	attachment.heldSize += current.heldSize
	switch err := validateRequest(replica.id, request); {
	case err != nil:
		current.respond(&metapb.Response{Status: metapb.Status_STATUS_INVALID, Message: err.Error()})
	case !replica.isServing() || attachment.requestCount > maxRequestCount || attachment.heldSize > maxHeldSize:
		current.respond(&metapb.Response{Status: metapb.Status_STATUS_UNAVAILABLE})
	case replica.state.IsFenced(attachment.connection.GetSession()):
		current.respond(&metapb.Response{Status: metapb.Status_STATUS_FENCED})
	case request.GetOperation() != nil:
		replica.startOperation(current, now)
	case request.GetAcquireWriteLease() != nil:
		replica.startWriteLease(current, now)
	case request.GetRevalidate() != nil:
		replica.startRevalidation(&read{call: current}, now)
	default:
		replica.attemptRead(&read{call: current, arrivalBarrier: replica.readBarriers.last}, now)
	}
}

func (attachment *Attachment) isAbandoned() bool { return attachment.isDetached }

// call is one request that has not been answered.
type call struct {
	*metapb.Request
	attachment *Attachment
	startTime  time.Time
	heldSize   int
}

// hold charges size bytes to the client until the call is answered.
func (current *call) hold(size int) {
	current.heldSize += size
	current.attachment.heldSize += size
}

func (current *call) respond(response *metapb.Response) {
	current.attachment.requestCount--
	current.attachment.heldSize -= current.heldSize
	current.attachment.replica.observeResponse(current, response)
	current.send(response)
}

func (current *call) send(response *metapb.Response) {
	response.Id = current.Id
	current.attachment.connection.Send(&metapb.ServerMessage{Kind: &metapb.ServerMessage_Response{Response: response}})
}

// leaseClient adapts a Connection to the sublease table.
type leaseClient struct{ Connection }

func (client leaseClient) Invalidate(recall *lease.Recall) {
	invalidation := &metapb.Invalidation{Id: recall.ID, OwnSequence: recall.OwnSequence, Keys: make([]*metapb.Key, len(recall.Keys))}
	for position, key := range recall.Keys {
		invalidation.Keys[position] = metapb.EncodeKey(key)
	}
	client.Send(&metapb.ServerMessage{Kind: &metapb.ServerMessage_Invalidation{Invalidation: invalidation}})
}

func (replica *Replica) expireSubleases(now time.Time) {
	if timedOut := replica.subleases.Expire(now); len(timedOut) > 0 {
		replica.observeTimedOutRecalls(timedOut, now)
		replica.processFinishedRecalls()
	}
}

// processFinishedRecalls leaves the progress and the waiters to the replica's
// goroutine, so that the acknowledgements of many clients share one pass over them.
func (replica *Replica) processFinishedRecalls() {
	replica.progress.isChanged = true
	replica.observeUnblockedTransfers()
	if len(replica.release.waiters) > 0 || replica.isProgressAwaited() {
		replica.inbox.wake()
	}
}
