package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/csi"
	"github.com/kivane/kivo/internal/transport"
)

func init() { register(groupRun, newCSICommand) }

func newCSICommand(global *globalOptions) *cobra.Command {
	var endpoint string
	var options csi.Options
	command := &cobra.Command{
		Use:   "csi",
		Short: "Run the Kubernetes CSI plugin",
		Long: `Serve the CSI identity, controller and node services. Each published volume is a
detached mount, which keeps running when the plugin stops.`,
		Example: "  kivo csi --config client.yaml --endpoint unix:///run/kivo/csi.sock --node-id worker-1 --region east",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := completeCSIOptions(&options, global, endpoint); err != nil {
				return err
			}
			return csi.Serve(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&endpoint, "endpoint", os.Getenv("CSI_ENDPOINT"), "socket to listen on, as `unix://PATH` (default: $CSI_ENDPOINT)")
	flags.StringVar(&options.NodeID, "node-id", "", "`name` of this Kubernetes node")
	flags.StringVar(&options.Region, "region", "", "`region` of this node (default: from the configuration)")
	flags.StringVar(&options.StateDirectory, "state-dir", "", "`directory` for the records and the log of mounts (default: mounts, in the socket's directory)")
	flags.StringVar(&options.MountCgroup, "mount-cgroup", "", "cgroup v2 `directory` for mount processes, so that they outlive the plugin's container")
	flags.BoolVar(&options.ManagesSnapshots, "snapshots", false, "create and delete snapshots; --config must name an admin certificate")
	flags.BoolVar(&options.ManagesTenants, "tenants", false, "make each new volume a tenant, and expand volumes; --config must name an admin certificate")
	return command
}

func requireAdminCertificate(settings *config.Client, flag string) error {
	endpoint, err := transport.LoadEndpoint(settings)
	if err == nil && endpoint.Credentials.Identity().Role != pki.RoleAdmin {
		err = fmt.Errorf("%s needs an admin certificate, and the configuration has that of %s", flag, endpoint.Credentials.Identity())
	}
	return err
}

func completeCSIOptions(options *csi.Options, global *globalOptions, endpoint string) (err error) {
	if options.SocketPath, err = csi.GetSocketPath(endpoint); err != nil {
		return usageError{err}
	}
	if options.NodeID == "" {
		return usageError{errors.New("--node-id is required")}
	}
	if options.ConfigPath, err = global.getConfigPath(); err != nil {
		return err
	}
	settings, err := config.LoadClient(options.ConfigPath)
	if err != nil {
		return err
	}
	if options.ManagesSnapshots {
		err = requireAdminCertificate(settings, "--snapshots")
	} else if options.ManagesTenants {
		err = requireAdminCertificate(settings, "--tenants")
	}
	if err != nil {
		return err
	}
	options.Region = cmp.Or(options.Region, settings.Region)
	if _, err := settings.Cluster.FindRegion(options.Region); err != nil {
		return usageError{fmt.Errorf("--region: %w", err)}
	}
	options.StateDirectory = cmp.Or(options.StateDirectory, filepath.Join(filepath.Dir(options.SocketPath), "mounts"))
	options.Logger = slog.Default()
	return nil
}
