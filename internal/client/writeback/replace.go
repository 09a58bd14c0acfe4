package writeback

import (
	"context"

	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/client/writelease"
)

// Replace buffers the truncation of O_TRUNC and a copy of data. No recall, change of another
// client or other call of Replace separates the truncation from the first writebuffer.MaxChangeSize bytes.
func (descriptor *Descriptor) Replace(ctx context.Context, data []byte) error {
	firstSize := min(len(data), writebuffer.MaxChangeSize)
	if err := descriptor.truncateAndWrite(ctx, data[:firstSize]); err != nil {
		return err
	}
	return descriptor.Write(ctx, data[firstSize:], uint64(firstSize), WriteOptions{})
}

// truncateAndWrite makes both changes under one use of the lease.
func (descriptor *Descriptor) truncateAndWrite(ctx context.Context, data []byte) error {
	file := descriptor.file
	if err := file.startReplacement(ctx); err != nil {
		return err
	}
	defer file.endReplacement()
	lease, err := file.table.config.Leases.Acquire(ctx, file.id, writelease.ModeExclusive)
	if err != nil {
		return err
	}
	defer lease.Release()
	truncation := descriptor.newTruncation(0, true)
	truncation.pinned, truncation.isContinued = lease, len(data) > 0
	if _, err = file.table.applyChange(ctx, file.id, truncation); err != nil {
		return err
	}
	return descriptor.Write(ctx, data, 0, WriteOptions{Held: lease})
}

// startReplacement waits until no other call is between startReplacement and endReplacement.
func (file *File) startReplacement(ctx context.Context) error {
	for {
		file.mu.Lock()
		other := file.replacementDone
		if other == nil {
			file.replacementDone = make(chan struct{})
		}
		file.mu.Unlock()
		if other == nil {
			return nil
		}
		select {
		case <-other:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (file *File) endReplacement() {
	file.mu.Lock()
	defer file.mu.Unlock()
	close(file.replacementDone)
	file.replacementDone = nil
}
