package driver

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
)

// Attachment is one client's use of one replica. Its methods must be called one at a time.
type Attachment struct {
	driver     *Driver
	connection shard.Connection
	attached   *shard.Attachment
}

// Attach connects a client to the replica.
func (driver *Driver) Attach(connection shard.Connection) *Attachment {
	attachment := &Attachment{driver: driver, connection: connection}
	driver.handle(func(time.Time) { attachment.attached = driver.replica.Attach(connection) })
	return attachment
}

// GetDriver returns the replica that the client is attached to.
func (attachment *Attachment) GetDriver() *Driver { return attachment.driver }

// Detach ends the attachment. Unless the client has returned its subleases, they last until its lease runs out.
func (attachment *Attachment) Detach(isReturned bool) {
	driver := attachment.driver
	driver.handle(func(now time.Time) { driver.replica.Detach(attachment.attached, isReturned, now) })
}

// Renew extends the client's subleases. It returns nil if the client should not use this replica.
func (attachment *Attachment) Renew() (renewal *metapb.ShardLease) {
	driver := attachment.driver
	driver.handle(func(now time.Time) { renewal = driver.replica.Renew(attachment.attached, now) })
	return renewal
}

// Acknowledge finishes the client's recalls and write leases with these IDs, without blocking. It keeps ids.
func (attachment *Attachment) Acknowledge(ids []uint64) {
	driver := attachment.driver
	if !driver.mu.TryLock() {
		driver.inbox.addAcknowledgement(acknowledgement{attachment, ids})
		return
	}
	defer driver.mu.Unlock()
	driver.replica.Acknowledge(attachment.attached, ids, time.Now())
	// The driver's goroutine advances, so that the acknowledgements of many clients share one pass over the held answers.
	if driver.replica.IsAdvanceDue() {
		driver.inbox.wake()
	}
}

// Serve starts request, after the client's earlier operations. Its response is sent on the connection, now or later.
// It does not wait for the mutex, so a busy shard delays neither the stream's heartbeats nor its other shards.
func (attachment *Attachment) Serve(request *metapb.Request) {
	driver := attachment.driver
	if attachment.tryServe(request) || driver.inbox.addCall(&call{attachment, request, time.Now(), request.SizeVT()}) {
		return
	}
	driver.metrics.CountShedRequest()
	attachment.connection.Send(&metapb.ServerMessage{Kind: &metapb.ServerMessage_Response{
		Response: &metapb.Response{Id: request.Id, Status: metapb.Status_STATUS_UNAVAILABLE},
	}})
}

// tryServe starts request on the caller's goroutine, unless the replica is busy or has queued calls.
func (attachment *Attachment) tryServe(request *metapb.Request) bool {
	driver := attachment.driver
	if !driver.mu.TryLock() {
		return false
	}
	defer driver.mu.Unlock()
	if driver.inbox.hasCalls() {
		return false
	}
	now := time.Now()
	driver.replica.Serve(attachment.attached, request, now, now)
	driver.advanceLocked(now)
	return true
}
