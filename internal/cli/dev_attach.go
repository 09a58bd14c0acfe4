package cli

import (
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/tools/devcluster"
)

// newAttachCommand is what scripts/guest/run.sh runs in the guest.
func (dev *devOptions) newAttachCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "attach CONTROL_ADDRESS -- COMMAND [ARGUMENT...]",
		Short:   "Move the mounts of a dev cluster into this virtual machine, and run a command",
		Example: "  kivo dev attach --dir /tmp/kivo-dev 127.0.0.4:80 -- ls /tmp/kivo-dev/mnt/east-0",
		Hidden:  true,
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			child := exec.CommandContext(command.Context(), arguments[1], arguments[2:]...)
			child.Stdout, child.Stderr = command.OutOrStdout(), command.ErrOrStderr()
			return devcluster.Attach(command.Context(), dev.directory, executable, arguments[0], child.Run)
		},
	}
}
