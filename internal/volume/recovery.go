package volume

import "time"

const (
	// RecoveryAge is how long after its entry applied a client has to resolve a transaction or confirm an upload.
	RecoveryAge = time.Second
	// RollbackFreeTime is how long after submitting a Write a client knows that recovery has not begun on it.
	// It is RecoveryAge less twice the error that LeaseMargin allows between two clocks over that time.
	RollbackFreeTime = RecoveryAge - 2*RecoveryAge/(LeaseTerm/LeaseMargin)
	// MaxPendingWriteCount bounds the Writes of one inode that can be rolled back. Further ones are blocked.
	MaxPendingWriteCount = 1024
)
