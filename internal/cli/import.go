package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/tools/transfer"
)

func init() { register(groupOperate, newImportCommand) }

func newImportCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "import SOURCE DESTINATION",
		Short: "Copy a local directory tree into the volume",
		Long: `Copy the local directory SOURCE to the directory DESTINATION of the volume, with no mount.
Owners, modes, times, hard and symbolic links, special files, holes and extended
attributes are kept, and each copy is read back and compared.

Run the same command again to resume, or to catch up with changes: files whose size and
modification time match are skipped. The exit status is 1 if any path was not imported.`,
		Example: `  kivo import --config client.yaml /srv/www /www
  kivo import --delete /srv/www /www             # the final pass, once writers have stopped
  kivo import --compare-content /srv/www /www    # also compare the bytes of skipped files`,
		Args: cobra.ExactArgs(2),
	}
	shared := newTransferCommand(global, command, func(ctx context.Context, arguments []string, options transfer.Options, progress *transfer.Progress) error {
		return transfer.Import(ctx, arguments[0], arguments[1], options, progress)
	})
	shared.addSyncFlags(command)
	command.Flags().BoolVar(&shared.SkipsVerification, "skip-verification", false, "do not read copies back")
	return command
}
