package cli

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/node/server"
)

func newNodeMarkCopyCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "mark-copy",
		Short: "Mark a data directory that comes from a block-level snapshot",
		Long: `Mark a data directory that comes from a snapshot of a disk, a file system or a virtual machine.
The node then runs only once every node of the other regions has confirmed it, or rebuilds it.
Run it on the host of the stopped node, as the node's user. A copy of the files needs no mark.`,
		Example: "  kivo node mark-copy --config /etc/kivo/node.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := global.loadNode()
			if err != nil {
				return err
			}
			if err := server.MarkCopy(vfs.Default, settings); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The data directory of %s is marked as a copy.\n", settings.Name)
			return nil
		},
	}
}
