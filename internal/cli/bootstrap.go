package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/node/membership"
	"github.com/kivane/kivo/internal/node/provision"
)

func init() { register(groupRun, newBootstrapCommand) }

func newBootstrapCommand(global *globalOptions) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Create the volume on the running nodes of a new cluster",
		Long: `Wait until every node that "kivo init" listed is running, and create the volume on them.
The directory of admin.yaml records this, so the command is safe to repeat: it never
creates a second volume, even if all those nodes have lost their disks.`,
		Example: "  kivo bootstrap --config kivo-cluster/admin.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := global.openClusterDirectory()
			if err != nil {
				return err
			}
			endpoint, err := global.loadEndpoint()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := membership.Bootstrap(ctx, endpoint, directory); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The volume of cluster %s exists.\n", directory.Cluster.ID)
			return nil
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "time to wait for the nodes")
	return command
}

// openClusterDirectory opens the directory of the configuration file, which must be the one that "kivo init" wrote.
func (global *globalOptions) openClusterDirectory() (*provision.Directory, error) {
	path, err := global.getConfigPath()
	if err != nil {
		return nil, err
	}
	return provision.Open(filepath.Dir(path))
}
