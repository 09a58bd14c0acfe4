package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/server"
	"github.com/kivane/kivo/internal/process/diagnostics"
	"github.com/kivane/kivo/internal/process/heap"
	"github.com/kivane/kivo/internal/process/version"
	"github.com/kivane/kivo/internal/transport"
)

// fixedCacheSize is about the bytes of Pebble's memtables and caches besides cache_size. With full caches on its
// heap, a static build keeps as much garbage as both together, so that is within the documented memory of any node.
const fixedCacheSize = 320 << 20

func init() { register(groupRun, newServerCommand) }

func newServerCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "server",
		Short: "Run a node",
		Long: `Run a node from a node.yaml that "kivo init" or "kivo node add" wrote.
On SIGINT or SIGTERM the node hands its work to other nodes and exits.`,
		Example: "  kivo server --config /etc/kivo/node.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := global.loadNode()
			if err != nil {
				return err
			}
			return runServer(command.Context(), settings)
		},
	}
}

func (global *globalOptions) loadNode() (*config.Node, error) {
	path, err := global.getConfigPath()
	if err != nil {
		return nil, err
	}
	return config.LoadNode(path)
}

func restartProcess() {
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	slog.Error("cannot restart the process", "error", err)
}

func runServer(ctx context.Context, settings *config.Node) error {
	endpoint, err := transport.NewEndpoint(settings.Connection)
	if err != nil {
		return err
	}
	endpoint.NeedsWarmup = true
	listener, err := transport.ListenTCP(ctx, settings.Listen)
	if err != nil {
		return err
	}
	logger, registry := slog.With("node", settings.Name), diagnostics.NewRegistry()
	go heap.PaceCollections(ctx, uint64(settings.CacheSize)+fixedCacheSize)
	go func() {
		if err := heap.CollapsePages(ctx); err != nil {
			logger.Warn("cannot use huge pages", "error", err)
		}
	}()
	node, err := server.Start(server.Options{
		Config: settings, Endpoint: endpoint, Listener: listener, FS: vfs.Default, Logger: logger, Metrics: registry, Restart: restartProcess,
	})
	if err != nil {
		return err
	}
	stopDiagnostics, err := diagnostics.Serve(settings.HTTPListen, registry, node.CheckReady)
	if err != nil {
		return errors.Join(err, node.Stop())
	}
	logger.Info("node started", "version", version.Get(), "region", settings.Region, "listen", settings.Listen)
	select {
	case <-ctx.Done():
		logger.Info("node is stopping")
		node.Drain()
	case <-node.Done():
	}
	stopDiagnostics()
	return node.Stop()
}
