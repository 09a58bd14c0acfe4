package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/process/version"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

func init() { register(groupInspect, newVersionCommand) }

func newVersionCommand(*globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  kivo version",
		Args:    cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "kivo %s (protocol %s, cluster version %d, %s, %s/%s)\n",
				version.Get(), transport.ProtocolVersion, volume.LatestClusterVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
