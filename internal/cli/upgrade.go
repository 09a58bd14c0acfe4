package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/node/upgrade"
)

func init() { register(groupOperate, newUpgradeCommand) }

func newUpgradeCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "upgrade", Short: "Finalize a rolling upgrade", Example: "  kivo upgrade finalize"}
	command.AddCommand(newFinalizeCommand(global))
	return command
}

func newFinalizeCommand(global *globalOptions) *cobra.Command {
	var (
		isJSON  bool
		timeout time.Duration
	)
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Activate the cluster version of the new build, which ends the chance to downgrade",
		Long: `Activate the cluster version of the new build. No node can be downgraded afterwards.
Every node that is not removed must be running the new build; otherwise the command names
the other nodes, and changes nothing. Mounts of the old build keep working. The command
returns once the version is active on every node, and is safe to repeat.`,
		Example: "  kivo status --wait-healthy 5m && kivo upgrade finalize",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if timeout <= 0 {
				return usageError{fmt.Errorf("--timeout is %s: expected a positive duration", timeout)}
			}
			endpoint, err := global.loadEndpoint()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			result, err := upgrade.Finalize(ctx, endpoint)
			switch {
			case err != nil:
			case isJSON:
				err = printJSON(command, result)
			case result.WasFinal:
				_, err = fmt.Fprintf(command.OutOrStdout(), "Cluster version %d was already final.\n", result.ClusterVersion)
			default:
				_, err = fmt.Fprintf(command.OutOrStdout(), "Cluster version %d is active on every node.\n", result.ClusterVersion)
			}
			return err
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "time to wait for the nodes")
	return command
}
