package cli

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/server"
)

func newNodeNewHistoryCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "new-history",
		Short: "Begin a restore of the whole cluster",
		Long: `Begin a restore of the whole cluster: write a new history ID to every cluster.yaml in the
directory of admin.yaml. Nodes and administrators talk only to nodes of their own history.
A node starts with the new file once its data directory is stamped ("kivo node stamp-history") or wiped.`,
		Example: "  kivo node new-history --config kivo-cluster/admin.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := global.openClusterDirectory()
			if err != nil {
				return err
			}
			previous := directory.Cluster.History
			if err := directory.StartHistory(); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The history is now %q, and was %q. Copy cluster.yaml to the hosts of all nodes and clients.\n",
				directory.Cluster.History, previous)
			return nil
		},
	}
}

func newNodeStampHistoryCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "stamp-history",
		Short: "Make a restored data directory part of the cluster file's history",
		Long: `Make a restored data directory part of the history that "kivo node new-history" began.
Run it on the host of the stopped node, as the node's user, and only on a directory from the backup.`,
		Example: "  kivo node stamp-history --config /etc/kivo/node.yaml",
		Args:    cobra.NoArgs,
		RunE:    newDirectoryChange(global, server.StampHistory, "has the history of its cluster file"),
	}
}

func newNodeMarkCopyCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "mark-copy",
		Short: "Mark a data directory that comes from a block-level snapshot",
		Long: `Mark a data directory that comes from a snapshot of a disk, a file system or a virtual machine.
The node then runs only once every node of the other regions has confirmed it, or rebuilds it.
Run it on the host of the stopped node, as the node's user. A copy of the files needs no mark.`,
		Example: "  kivo node mark-copy --config /etc/kivo/node.yaml",
		Args:    cobra.NoArgs,
		RunE:    newDirectoryChange(global, server.MarkCopy, "is marked as a copy"),
	}
}

// newDirectoryChange adapts change to cobra's RunE.
func newDirectoryChange(global *globalOptions, change func(vfs.FS, *config.Node) error, outcome string) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		settings, err := global.loadNode()
		if err != nil {
			return err
		}
		if err := change(vfs.Default, settings); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "The data directory of %s %s.\n", settings.Name, outcome)
		return nil
	}
}
