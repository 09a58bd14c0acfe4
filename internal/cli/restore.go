package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/tools/transfer"
)

func init() { register(groupOperate, newRestoreCommand) }

func newRestoreCommand(global *globalOptions) *cobra.Command {
	var snapshotName, destination string
	command := &cobra.Command{
		Use:   "restore --snapshot NAME PATH [--to PATH]",
		Short: "Bring a file or a tree back from a snapshot",
		Long: `Copy PATH from a snapshot to the same path of the volume, or to the path that --to names. Both
start at the root of the volume. Owners, modes, times, links, holes and extended attributes are kept.

A file that differs from the snapshot is replaced atomically, unless --keep-existing is given. Files
that the snapshot lacks stay, unless --delete is given. Run the same command again to resume.
The exit status is 1 if any path failed.`,
		Example: `  kivo restore --snapshot hourly-20270110T090000Z /uploads/2027
  kivo restore --snapshot before-upgrade /sites/blog --to /sites/blog-restored
  kivo restore --snapshot before-upgrade --delete --dry-run /sites/blog`,
	}
	restore := func(ctx context.Context, arguments []string, options transfer.Options, progress *transfer.Progress) error {
		return transfer.Restore(ctx, snapshotName, arguments[0], destination, options, progress)
	}
	shared := newTransferCommand(global, command, restore)
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(command *cobra.Command, arguments []string) error {
		if snapshotName == "" {
			return errors.New("--snapshot is required: 'kivo snapshot list' has the names")
		}
		return shared.checkRestoreArguments(command, arguments[0], destination)
	})
	shared.ComparesContent = true // Equal sizes and times do not prove that a file is undamaged.
	command.Flags().StringVar(&snapshotName, "snapshot", "", "`name` of the snapshot")
	shared.addRestoreFlags(command, &destination, "snapshot")
	return command
}

func (shared *transferCommand) addRestoreFlags(command *cobra.Command, destination *string, sourceKind string) {
	flags := command.Flags()
	flags.StringVar(destination, "to", "", "`path` that the copy gets; its parent must exist (default PATH)")
	flags.BoolVar(&shared.KeepsExisting, "keep-existing", false, "restore only what is missing")
	flags.BoolVar(&shared.DeletesExtras, "delete", false, "remove what the "+sourceKind+" lacks")
	shared.addDryRunFlag(command, "n")
}

func (shared *transferCommand) checkRestoreArguments(command *cobra.Command, source, destination string) error {
	switch {
	case source == "" || source == transfer.VolumePrefix:
		return errors.New("PATH is empty: write / for the whole volume")
	case command.Flags().Changed("to") && (destination == "" || destination == transfer.VolumePrefix):
		return errors.New("--to is empty: write / for the root of the volume")
	case shared.KeepsExisting && shared.DeletesExtras:
		return errors.New("--keep-existing and --delete exclude each other")
	}
	return nil
}
