package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/node/membership"
)

func newNodeTrustDiskCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "trust-disk NAME",
		Short: "Start a node that waits for a lost node to confirm its disk",
		Long: `Start a node that waits for a lost node to confirm its disk, as "kivo status" reports.
Prefer to start the lost node. If NAME's disk is the one that it last ran on, nothing is lost.
If it was restored from a snapshot or backup, everything saved since then is lost permanently:
the awaited nodes discard their metadata when they return, and rebuild it from the others.`,
		Example: "  kivo node trust-disk east-node-0",
		Args:    cobra.ExactArgs(1),
		RunE: withMembershipClient(global, func(command *cobra.Command, client *membership.Client, arguments []string) error {
			node, err := client.FindNode(arguments[0])
			if err != nil {
				return err
			}
			names, err := client.TrustDisk(command.Context(), node)
			if err != nil {
				return fmt.Errorf("node %q: %w", node.Name, err)
			}
			fmt.Fprintf(command.OutOrStdout(), "%s continues without %s, whose metadata will be rebuilt.\n", node.Name, strings.Join(names, ", "))
			return nil
		}),
	}
}
