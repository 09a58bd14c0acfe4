package namespace

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
)

const (
	// MaxClockOffset is the largest difference between two wall clocks at which the later one still orders the changes of the other.
	MaxClockOffset = time.Minute
	// maxCreateDelay is the age up to which a new file keeps the ctime of its open, which fstat may have shown before the commit.
	maxCreateDelay = 250 * time.Millisecond
)

// decideTimes replaces the times from the client of write where they would break the order of the shard's changes.
// commitTime follows the shard's clock and the previous ctime. previousModifyTime and previousChangeTime precede write.
func decideTimes(target writeTarget, write *metapb.Write, commitTime, previousModifyTime, previousChangeTime *metapb.Timestamp) {
	attributes, change := target.file.Attributes, write.Attributes
	var maxDelay time.Duration
	if target.isNew {
		maxDelay = maxCreateDelay
	}
	// The client has shown its own ctime while the change was buffered, so a slightly later one is kept.
	if lead := decodeTime(attributes.ChangeTime).Sub(decodeTime(commitTime)); lead < -maxDelay || lead > MaxClockOffset {
		attributes.ChangeTime = commitTime
	}
	// A client sets both times to one reading of its clock, unless the caller has named an mtime.
	isImplicit := write.Fence.GetIsAppend() && changesContent(write) || decodeTime(change.GetModifyTime()).Equal(decodeTime(change.GetChangeTime()))
	// An mtime that is later than the ctime was set explicitly, and a write lowers it as on a local disk.
	isPreviousImplicit := !isEarlier(previousChangeTime, previousModifyTime)
	if !target.isNew && isImplicit && isPreviousImplicit && isEarlier(attributes.ModifyTime, previousModifyTime) {
		if change.GetAccessTime() != nil && decodeTime(attributes.AccessTime).Equal(decodeTime(attributes.ModifyTime)) {
			attributes.AccessTime = commitTime // A touch sets equal times.
		}
		attributes.ModifyTime = commitTime
	}
}

func decodeTime(timestamp *metapb.Timestamp) time.Time {
	return time.Unix(timestamp.GetSeconds(), int64(timestamp.GetNanoseconds()))
}
