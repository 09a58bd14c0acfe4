package writelease

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxDrainTime bounds the wait of a new pin for the pins of a recalled lease.
	maxDrainTime = 2 * time.Second
	// drainPollInterval is how often that wait checks them.
	drainPollInterval = time.Millisecond
)

// AcquireForPin is Acquire for an exclusive lease that the caller will pin.
//
// Overlapping pins must not keep a recalled lease, so a call that starts after the recall lets the pins drain, and takes the next lease.
// They may wait for the caller, through a lock of the kernel, so it shares their lease after a timeout.
func (manager *Manager) AcquireForPin(ctx context.Context, inode volume.InodeID) (*Lease, error) {
	startTime := time.Now()
	lease, err := manager.Acquire(ctx, inode, ModeExclusive)
	if err != nil {
		return nil, err
	}
	timeout := lease.getDrainTimeout(startTime)
	if timeout <= 0 {
		return lease, nil
	}
	lease.Release()
	if err := lease.waitForDrain(ctx, timeout); err != nil {
		return nil, err
	}
	return manager.Acquire(ctx, inode, ModeExclusive)
}

// getDrainTimeout returns the age of the recall at startTime. So a futile wait is short at first, and later ones outlast slow pins.
func (lease *Lease) getDrainTimeout(startTime time.Time) time.Duration {
	lease.manager.mu.Lock()
	defer lease.manager.mu.Unlock()
	if lease.recallTime.IsZero() || time.Now().Before(lease.nextDrainTime) {
		return 0
	}
	return min(startTime.Sub(lease.recallTime), maxDrainTime)
}

// waitForDrain returns when the lease has no pin, or after timeout.
func (lease *Lease) waitForDrain(ctx context.Context, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		if !lease.hasPins() {
			return nil
		}
		if err := wait.Sleep(ctx, drainPollInterval); err != nil {
			return err
		}
	}
	lease.manager.mu.Lock()
	defer lease.manager.mu.Unlock()
	// A pin may need many calls in a row to finish, such as one truncation for each page that it writes back.
	lease.nextDrainTime = time.Now().Add(timeout / 4)
	return nil
}

func (lease *Lease) hasPins() bool {
	lease.manager.mu.Lock()
	defer lease.manager.mu.Unlock()
	return len(lease.pins) > 0
}
