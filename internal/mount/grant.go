package mount

import (
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
)

// grant is a timeout that the kernel has been given.
type grant struct {
	grantTime time.Time
	// expiry is when the kernel's timeout has expired. It includes replyProcessingTimeout.
	expiry time.Time
}

func (grant grant) isInGracePeriod(now time.Time) bool {
	return now.Before(grant.expiry.Add(notificationGracePeriod))
}

// isInTransit reports whether the kernel may not have processed the reply yet.
func (grant grant) isInTransit(now time.Time) bool {
	return now.Before(grant.grantTime.Add(replyProcessingTimeout))
}

func (grant *grant) extend(now time.Time, timeout time.Duration) {
	grant.grantTime = now
	if expiry := now.Add(timeout + replyProcessingTimeout); expiry.After(grant.expiry) {
		grant.expiry = expiry
	}
}

// reply records the grants of one reply, from the start of its request until it has been written.
type reply struct {
	opcode, threadID uint32
	// truncation is nil for other requests.
	truncation    *truncation
	startTime     time.Time
	startSequence uint64
	// fetchTime is when the daemon began to read the attributes of the reply.
	fetchTime time.Time
	// isForStat is set if a program may receive the attributes of the reply although the kernel has not stored them.
	isForStat bool
	// firstGrantTime is zero if the reply grants nothing.
	firstGrantTime time.Time
	// leaseEnd is the end of the shortest lease behind the grants.
	leaseEnd time.Time
	granted  client.Invalidation
	// pageDeadline is when the pages that a READ fills, in the cache or as a mapped buffer, are no longer covered by a lease.
	pageDeadline time.Time
	mutatedNames []client.Name
	answered     chan struct{}
	// pendingReply is nil unless the reply grants a timeout to a known thread.
	pendingReply *pendingReply
	// extension is nil for other replies.
	extension *content.Extension
	// erasure is set for a SETATTR or LINK.
	erasure erasure
	// directRead is nil for other requests.
	directRead *directRead
}

func (reply *reply) clearGrants() {
	reply.firstGrantTime = time.Time{}
	reply.granted.Names, reply.granted.Inodes = reply.granted.Names[:0], reply.granted.Inodes[:0]
}

// isLeasedAs reports whether invalidations of attributes will name inode. They do not for an alias.
func isLeasedAs(inode client.Inode, attributes *client.Attributes) bool {
	return attributes.Inode == inode && !attributes.ValidUntil.IsZero()
}
