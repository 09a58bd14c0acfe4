package namespace

import (
	"encoding/binary"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// A blocked operation becomes a waiter: it keeps the log index of its first attempt as its position, and no
// operation with a later position passes it on a key where their claims conflict. Waiters block no read.
//
// The exception is operations of one metapb.WaitClass. None of them holds a key after it has applied, or raises a fence
// that refuses another, so none can starve another. In strict order they would apply one per commit, and more slowly than they arrive.
//
// The waiter ends with the operation's result, or once no replica proposes the operation any more. The clock
// for that is the renewals of region leases, which are in the log, and which overload delays like the proposals.

const (
	// maxWaiterAge is about 2 s of renewals.
	maxWaiterAge = 24
	// waiterExpiryInterval is the number of renewals between two scans of the waiters.
	waiterExpiryInterval = 4
)

// waitMode separates the queues of one key, so that a check reads only the first row of each.
type waitMode byte

const (
	waitShared waitMode = iota
	waitReservation
	// waitExclusive is followed by one mode for each further metapb.WaitClass.
	waitExclusive
)

func getWaitClass(operation *metapb.NamespaceOperation) metapb.WaitClass {
	write, transaction := operation.GetWrite(), operation.GetTransaction()
	switch {
	case write.GetCreate() != nil || len(write.GetUnconfirmedChunks()) > 0:
		return metapb.WaitClass_WAIT_CLASS_NONE
	case write.GetFence().GetIsAppend() || write.IsWriterUpdate():
		return metapb.WaitClass_WAIT_CLASS_APPEND
	case write != nil && write.Fence == nil && !changesContent(write), operation.GetSetXattr() != nil,
		transaction != nil && !transaction.IsReservation && len(posix.GetParticipants(transaction)) == 1:
		return metapb.WaitClass_WAIT_CLASS_METADATA
	}
	return metapb.WaitClass_WAIT_CLASS_NONE
}

func makeWaiterKey(session volume.SessionID, sequence uint64) []byte {
	return makeKey(tableWaiters, uint64(session), sequence)
}

func makeWaitQueueKey(key volume.Key, mode waitMode, position uint64) []byte {
	encoded := append(makeKey(tableWaitQueues, uint64(key.Inode)), byte(key.Kind), byte(mode))
	encoded = append(binary.AppendUvarint(encoded, uint64(len(key.Name))), key.Name...)
	return binary.BigEndian.AppendUint64(encoded, position)
}

func listWaitQueueKeys(waiter *metapb.Waiter) (keys [][]byte) {
	for _, claim := range decodeClaims(waiter.Claims) {
		mode := waitExclusive + waitMode(waiter.Class)
		if claim.isShared {
			mode = waitShared
		} else if waiter.Claimant.GetIsReservation() {
			mode = waitReservation
		}
		keys = append(keys, makeWaitQueueKey(claim.key, mode, waiter.Position))
	}
	return keys
}

// loadWaiter returns nil if the operation is no waiter.
func loadWaiter(store kv.Reader, usage *metapb.Usage, session volume.SessionID, sequence uint64) *metapb.Waiter {
	if usage.WaiterCount == 0 {
		return nil
	}
	waiter := &metapb.Waiter{}
	if !kv.GetMessage(store, makeWaiterKey(session, sequence), waiter) {
		return nil
	}
	return waiter
}

// hasEarlierWaiter reports whether an operation before the checked one waits for key in mode.
func (checker *claimChecker) hasEarlierWaiter(key volume.Key, mode waitMode) bool {
	if checker.usage.WaiterCount == 0 {
		return false
	}
	isFound, position := false, uint64(math.MaxUint64)
	if checker.waiter != nil {
		position = checker.waiter.Position
	}
	checker.store.Scan(makeWaitQueueKey(key, mode, 0), makeWaitQueueKey(key, mode, position), func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound
}

// hasEarlierExclusiveWaiter is hasEarlierWaiter for the exclusive modes, except that of passedClass.
func (checker *claimChecker) hasEarlierExclusiveWaiter(key volume.Key, passedClass metapb.WaitClass) bool {
	for class := range metapb.WaitClass_WAIT_CLASS_METADATA + 1 {
		if (class == metapb.WaitClass_WAIT_CLASS_NONE || class != passedClass) && checker.hasEarlierWaiter(key, waitExclusive+waitMode(class)) {
			return true
		}
	}
	return false
}

// updateWaiter makes the operation a waiter for the claims that it has checked if isBlocked, and otherwise ends its wait.
func (m *mutation) updateWaiter(isBlocked bool, class metapb.WaitClass) {
	key, previous := makeWaiterKey(m.Session, m.Sequence), m.checker.waiter
	var next *metapb.Waiter
	if isBlocked {
		next = &metapb.Waiter{Position: m.Index, Clock: m.usage.WaiterClock, Claimant: m.checker.claimant, Class: class}
		if previous != nil {
			next.Position = previous.Position
		}
		for _, claim := range m.checker.checked {
			encoded := claim.encode()
			encoded.IsShared = claim.isShared
			next.Claims = append(next.Claims, encoded)
		}
	}
	if previous != nil {
		m.deleteWaiter(key, previous)
	}
	if next == nil {
		return
	}
	kv.SetMessage(m.store, key, next)
	for _, queueKey := range listWaitQueueKeys(next) {
		m.store.Set(queueKey, nil)
	}
	m.editUsage().WaiterCount++
}

func (m *mutation) deleteWaiter(key []byte, waiter *metapb.Waiter) {
	m.store.Delete(key)
	for _, queueKey := range listWaitQueueKeys(waiter) {
		m.store.Delete(queueKey)
	}
	m.editUsage().WaiterCount--
}

// ExpireWaiters advances the waiters' clock, and removes those whose operations are no longer proposed.
func ExpireWaiters(ctx *Context, store kv.Writer) {
	m := newMutation(ctx, store)
	if m.usage.WaiterCount == 0 {
		return
	}
	defer m.saveUsage()
	if m.editUsage().WaiterClock++; m.usage.WaiterClock%waiterExpiryInterval != 0 {
		return
	}
	var keys [][]byte
	var expired []*metapb.Waiter
	store.Scan(makeKey(tableWaiters), makeKey(tableWaiters+1), func(key, value []byte) bool {
		waiter := &metapb.Waiter{}
		if kv.Decode(key, value, waiter); m.usage.WaiterClock-waiter.Clock >= maxWaiterAge {
			keys, expired = append(keys, slices.Clone(key)), append(expired, waiter)
		}
		return true
	})
	for index, waiter := range expired {
		m.deleteWaiter(keys[index], waiter)
	}
}

// GetWaiter returns the waiter of an operation, or nil.
func GetWaiter(store kv.Reader, session volume.SessionID, sequence uint64) *metapb.Waiter {
	return loadWaiter(store, GetUsage(store), session, sequence)
}

// IsWaiterWrite reports whether writing value to key would change nothing in store but its waiters.
func IsWaiterWrite(store kv.Reader, key, value []byte) bool {
	if key[0] != tableUsage {
		return key[0] == tableWaiters || key[0] == tableWaitQueues
	}
	current, next := GetUsage(store), &metapb.Usage{}
	kv.Decode(key, value, next)
	next.Index, next.WaiterCount = current.Index, current.WaiterCount
	return proto.Equal(current, next)
}

// IsWaiterRefreshDue reports whether waiter has reached half of maxWaiterAge, so that its operation must be proposed again to keep its position.
func IsWaiterRefreshDue(usage *metapb.Usage, waiter *metapb.Waiter) bool {
	return usage.WaiterClock-waiter.Clock >= maxWaiterAge/2
}

// IsStillBlocked reports whether the next attempt of the session's waiter would be blocked by the claims of its last one.
func IsStillBlocked(store kv.Reader, usage *metapb.Usage, session volume.SessionID, waiter *metapb.Waiter) bool {
	checker := claimChecker{store: store, usage: usage, session: session, waiter: waiter, class: waiter.Class}
	// The last claim is usually the one that blocked.
	for _, claim := range slices.Backward(decodeClaims(waiter.Claims)) {
		if errno := checker.check(waiter.Claimant, claim); errno != 0 {
			return errno == errBlocked
		}
	}
	return false
}
