package router

import (
	"container/list"
	"context"
	"fmt"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// MaxPendingRequestCount bounds the unanswered requests of a session.
const MaxPendingRequestCount = 1 << 16

// maxCallCount is the share of MaxPendingRequestCount for Call. Further calls wait, in order.
const maxCallCount = MaxPendingRequestCount / 8

// Reply is the outcome of a request. Exactly one of Response and Err is set.
type Reply struct {
	// Response has STATUS_OK.
	Response *metapb.Response
	// Lease covers the leased facts of Response. It is nil if they must not be
	// cached. The first Lease of an epoch becomes valid one round trip later.
	Lease *Lease
	// Stream is the one that carried Response.
	Stream Stream
	// Err wraps ErrSessionEnded or ErrInvalidRequest.
	Err error
}

type request struct {
	// message is immutable once it was sent, because several streams may encode it at once.
	message   *metapb.Request
	callback  func(Reply)
	route     *route
	element   *list.Element
	startTick uint64
	// isInFlight is set while the route's current stream has a response outstanding.
	isInFlight bool
	wasSent    bool
	// outdatedCount counts the responses with STATUS_OUTDATED.
	outdatedCount int
	// createListener is set for a create until it is resent. acceptanceIndex is that of its Acceptance, or 0.
	createListener  CreateListener
	acceptanceIndex uint64
}

// isLongPoll reports whether a healthy replica holds the request, whose delay then says nothing about that replica.
func (request *request) isLongPoll() bool { return request.message.GetWatchDirectory() != nil }

// Send sends a read without blocking, and takes ownership of message. Unless
// Send fails, callback runs exactly once, under the rules of Listener, and never within Send.
func (session *Session) Send(message *metapb.Request, callback func(Reply)) error {
	if message.GetOperation() != nil {
		return fmt.Errorf("%w: an operation is sent with Submit", ErrInvalidRequest)
	}
	return session.addRequest(&request{message: message, callback: callback})
}

// Submit sends operation after all earlier ones of shard, without blocking. It
// sets Sequence and Floor, and takes ownership of operation and of its byte slices.
// Predecessor may name an operation of shard whose callback has not returned.
// callback runs as for Send.
func (session *Session) Submit(shard volume.ShardID, operation *metapb.Operation, callback func(Reply)) (sequence uint64, err error) {
	return session.submitRequest(shard, operation, &request{message: &metapb.Request{}, callback: callback})
}

func (session *Session) submitRequest(shard volume.ShardID, operation *metapb.Operation, submitted *request) (sequence uint64, err error) {
	if size := operation.SizeVT(); size > volume.MaxOperationSize {
		return 0, fmt.Errorf("%w: operation size %d exceeds %d bytes", ErrInvalidRequest, size, volume.MaxOperationSize)
	}
	submitted.message.Shard, submitted.message.Kind = uint32(shard), &metapb.Request_Operation{Operation: operation}
	if err := session.addRequest(submitted); err != nil {
		return 0, err
	}
	return operation.GetSequence(), nil
}

// Call is Send followed by a wait for the response. install, if not nil, is the
// callback. If ctx ends first, the read is abandoned, and install may still run.
func (session *Session) Call(ctx context.Context, message *metapb.Request, install func(Reply)) (*metapb.Response, error) {
	if err := session.acquireCallSlot(ctx); err != nil {
		return nil, err
	}
	defer session.releaseCallSlot()
	replies := make(chan Reply, 1)
	if err := session.Send(message, forwardReply(install, replies)); err != nil {
		return nil, err
	}
	response, err := waitForReply(ctx, replies)
	if err != nil {
		session.abandonRead(message.GetId())
	}
	return response, err
}

// Execute is Submit followed by a wait for the response. install, if not nil, is
// the callback. If ctx ends first, the operation continues, and install still runs.
func (session *Session) Execute(ctx context.Context, shard volume.ShardID, operation *metapb.Operation, install func(Reply)) (*metapb.Response, error) {
	replies := make(chan Reply, 1)
	if _, err := session.Submit(shard, operation, forwardReply(install, replies)); err != nil {
		return nil, err
	}
	return waitForReply(ctx, replies)
}

// acquireCallSlot needs no case for the end of the session, which fails the calls that hold the slots.
func (session *Session) acquireCallSlot(ctx context.Context) error {
	select {
	case session.callSlots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (session *Session) releaseCallSlot() { <-session.callSlots }

func forwardReply(install func(Reply), replies chan<- Reply) func(Reply) {
	return func(reply Reply) {
		if install != nil {
			install(reply)
		}
		replies <- reply
	}
}

func waitForReply(ctx context.Context, replies <-chan Reply) (*metapb.Response, error) {
	select {
	case reply := <-replies:
		return reply.Response, reply.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (session *Session) addRequest(request *request) error {
	message := request.message
	if int(message.GetShard()) >= len(session.routes) {
		return fmt.Errorf("%w: shard %d is not below the shard count %d", ErrInvalidRequest, message.GetShard(), len(session.routes))
	}
	if err := session.Err(); err != nil {
		return err
	}
	route := session.routes[message.GetShard()]

	session.mu.Lock()
	defer session.mu.Unlock()
	if session.mu.isStopping {
		return ErrSessionEnded
	}
	if len(session.mu.requests) >= MaxPendingRequestCount {
		return fmt.Errorf("%w: the limit is %d", ErrTooManyRequests, MaxPendingRequestCount)
	}
	operation := message.GetOperation()
	if operation != nil {
		lowWatermark, isAdded := route.lowWatermarks.addOperation(session.mu.lastSequence+1, operation.GetPredecessor())
		if !isAdded {
			return fmt.Errorf("%w: predecessor %d is not an unfinished operation of shard %d", ErrInvalidRequest, operation.GetPredecessor(), route.shard)
		}
		session.mu.lastSequence++
		operation.Sequence, operation.LowWatermark = session.mu.lastSequence, lowWatermark
	}
	session.mu.lastRequestID++
	message.Id = session.mu.lastRequestID
	request.route, request.startTick = route, session.mu.tick
	if operation != nil {
		operation.ObservedIndex = session.getObservedIndexLocked(request)
	}
	request.element = route.requests.PushBack(request)
	session.mu.requests[message.Id] = request
	session.router.metrics.requests.Inc()

	switch {
	case !route.isActive:
		route.isActive = true
		session.updateRouteLocked(route)
	case route.stream != nil && (operation == nil || !route.hasRefusedRequests):
		session.transmitLocked(request)
	}
	return nil
}

// transmitLocked leaves an operation unsent while the shard could not store its result.
func (session *Session) transmitLocked(request *request) {
	if request.wasSent {
		session.router.metrics.resends.Inc()
		request.prepareResend()
	} else if operation := request.message.GetOperation(); operation != nil {
		lowWatermark, isAllowed := request.route.lowWatermarks.trySend(operation.Predecessor)
		if !isAllowed {
			return
		}
		operation.LowWatermark = lowWatermark
	}
	request.isInFlight, request.wasSent = true, true
	request.route.stream.enqueueRequestLocked(session.attachPositionLocked(request))
}

func (session *Session) removeRequestLocked(request *request) {
	delete(session.mu.requests, request.message.GetId())
	request.route.requests.Remove(request.element)
}

func (session *Session) abandonRead(id uint64) {
	session.mu.Lock()
	defer session.mu.Unlock()
	if request := session.mu.requests[id]; request != nil {
		session.removeRequestLocked(request)
	}
}

func (session *Session) handleResponse(stream *stream, response *metapb.Response) {
	if response.GetStatus() == metapb.Status_STATUS_FENCED {
		session.end(errFenced)
		return
	}
	if response.GetStatus() == metapb.Status_STATUS_HISTORY_DISCARDED {
		session.end(errHistoryDiscarded)
		return
	}
	session.mu.Lock()
	request, reply := session.matchResponseLocked(stream, response)
	session.unlockAndNotify()
	granted := response.GetWriteLease()
	if request == nil {
		if granted != nil {
			Stream{stream}.Acknowledge(granted.GetId())
		}
		if response.GetPinId() != 0 {
			Stream{stream}.AcknowledgeLater(response.GetPinId())
		}
		return
	}
	request.callback(reply)
	if operation := request.message.GetOperation(); operation != nil {
		session.mu.Lock()
		route := request.route
		if route.lowWatermarks.finishOperation(operation.GetSequence()) && route.stream != nil && !route.hasRefusedRequests && !session.mu.isStopping {
			session.transmitWaitingLocked(route)
		}
		session.mu.Unlock()
	}
}

// matchResponseLocked returns the request that response completes, or nil.
func (session *Session) matchResponseLocked(stream *stream, response *metapb.Response) (*request, Reply) {
	request := session.mu.requests[response.GetId()]
	if request == nil || request.route.stream != stream {
		return nil, Reply{}
	}
	route := request.route
	if !request.isLongPoll() {
		stream.lateResponses.record(request.startTick, session.mu.tick)
	}
	if response.GetStatus() == metapb.Status_STATUS_UNAVAILABLE {
		request.isInFlight = false
		route.recordRefusal(session.mu.tick)
		stream.healthCheckTick = session.mu.tick
		return nil, Reply{}
	}
	if response.GetStatus() == metapb.Status_STATUS_OUTDATED && request.message.GetOperation() != nil {
		session.resendOutdatedLocked(request, response.GetPosition())
		return nil, Reply{}
	}
	session.removeRequestLocked(request)
	route.answerCount++
	if response.GetStatus() != metapb.Status_STATUS_OK {
		return request, Reply{Err: fmt.Errorf("%w: %s", ErrInvalidRequest, response.GetMessage())}
	}
	session.recordPositionLocked(route, response.GetPosition())
	return request, Reply{Response: response, Stream: Stream{stream}, Lease: session.resolveLeaseLocked(route, response.GetLeaseEpoch())}
}
