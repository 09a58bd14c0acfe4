package client

import (
	"context"

	"github.com/kivane/kivo/internal/client/writeback"
)

// WriteHeld is WriteAt for a write that depends on what the caller has read under hold, which it must not have released.
// The write is lost if the lease of hold has expired and another client has changed the file since.
func (handle *Handle) WriteHeld(ctx context.Context, hold *LeaseHold, data []byte, offset int64) error {
	if err := handle.checkChange(offset, len(data)); err != nil {
		return err
	}
	options := writeback.WriteOptions{Held: hold.pin.Lease(), IsSynchronous: handle.isSynchronous()}
	return convertError(handle.descriptor.Write(ctx, data, uint64(offset), options))
}
