package cli

import (
	"context"
	"errors"
	"log/slog"

	"github.com/kivane/kivo/internal/snapshotfs"
)

const snapshotsOption = "snapshots"

// checkSnapshotOptions refuses the flags that only the supervisor and the daemon of the live volume implement.
func (options *mountOptions) checkSnapshotOptions() error {
	needsSupervisor := options.stateFile != "" || options.metricsAddress != "" || options.allowsIDMapping || options.isResumable
	if options.showsSnapshots && needsSupervisor {
		return usageError{errors.New("--snapshots cannot be combined with --state-file, --metrics-address or --idmap")}
	}
	return nil
}

// serveSnapshots is kivo mount --snapshots. It has no state that could outlive it, so it runs without a supervisor.
func (options *mountOptions) serveSnapshots(ctx context.Context, global *globalOptions, onReady func()) error {
	clients := &bulkClients{global: global, name: options.name, region: options.region}
	connection, err := clients.connect(ctx, nil)
	if err != nil {
		return err
	}
	err = snapshotfs.Serve(ctx, connection, snapshotfs.Options{
		MountPoint: options.mountPoint, Source: global.configPath, Subdirectory: options.subdirectory, IsNoExec: options.isNoExec,
		OnReady: onReady, Logger: slog.With("mount", options.name),
	})
	return errors.Join(err, clients.closeAll(ctx))
}
