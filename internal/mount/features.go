package mount

import (
	"context"
	"fmt"

	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

// waitForFeatures checks the reply to INIT, which is the first request of a mount.
func waitForFeatures(ctx context.Context, table *supervisor.HandleTable) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for table.GetCapabilities() == 0 {
		if err := wait.Sleep(ctx, firstRetryDelay); err != nil {
			return fmt.Errorf("wait for FUSE_INIT: %w", err)
		}
	}
	return fusedev.CheckFeatures(table.GetCapabilities())
}
