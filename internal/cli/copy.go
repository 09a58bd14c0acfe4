package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/tools/transfer"
)

const transferPathHelp = `

A path inside a mount needs no configuration. kivo:/PATH starts at the root of the volume that
--config names. The caller's permissions apply to both. The exit status is 1 if any path failed.`

func init() {
	register(groupOperate, newCopyCommand)
	register(groupOperate, newSyncCommand)
	register(groupOperate, newRemoveCommand)
}

func newCopyCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "cp [-r] SOURCE... DESTINATION",
		Short: "Copy files into, out of or within the volume, many at once",
		Long: `Copy SOURCE to DESTINATION, or into it if that is a directory, as cp does. Modes, times, hard and
symbolic links, holes and extended attributes are always kept, and owners if the caller is root.
An existing file is replaced atomically.` + transferPathHelp,
		Example: `  kivo cp -r ./shop /mnt/kivo/plugins
  kivo cp -r /mnt/kivo/uploads/2027 /backup
  kivo cp --config client.yaml report.pdf kivo:/documents`,
		Args: cobra.MinimumNArgs(2),
	}
	shared := newTransferCommand(global, command, func(ctx context.Context, arguments []string, options transfer.Options, progress *transfer.Progress) error {
		return transfer.Copy(ctx, arguments[:len(arguments)-1], arguments[len(arguments)-1], options, progress)
	})
	// The -n of cp means something else.
	shared.addDryRunFlag(command, "")
	shared.addRecursiveFlags(command, "copy directories, and copy symbolic links instead of following them")
	flags := command.Flags()
	flags.BoolVarP(&shared.IsRecursive, "archive", "a", false, "the same as --recursive")
	flags.BoolVarP(&shared.IsExactDestination, "no-target-directory", "T", false, "treat DESTINATION as the copy, even if it is a directory")
	flags.BoolP("preserve", "p", false, "accepted for compatibility: attributes are always kept")
	flags.BoolP("force", "f", false, "accepted for compatibility: files are always replaced")
	return command
}

func newSyncCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "sync SOURCE DESTINATION",
		Short: "Make a directory match another, into, out of or within the volume",
		Long: `Give the directory DESTINATION the content of the directory SOURCE, as "rsync -aHSX SOURCE/ DESTINATION"
does, with or without that slash. Files whose size and modification time match are skipped, and
others are replaced atomically. Run the same command again to resume.` + transferPathHelp,
		Example: `  kivo sync --delete --dry-run ./shop /mnt/kivo/plugins/shop
  kivo sync --delete ./shop /mnt/kivo/plugins/shop
  kivo sync --config client.yaml kivo:/uploads /backup/uploads`,
		Args: cobra.ExactArgs(2),
	}
	shared := newTransferCommand(global, command, func(ctx context.Context, arguments []string, options transfer.Options, progress *transfer.Progress) error {
		return transfer.Sync(ctx, arguments[0], arguments[1], options, progress)
	})
	shared.addSyncFlags(command)
	shared.addDryRunFlag(command, "n")
	command.Flags().BoolP("archive", "a", false, "accepted for compatibility: directories and attributes are always copied")
	command.Flags().BoolP("recursive", "r", false, "the same as --archive")
	return command
}

func newRemoveCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "rm [-r] PATH...",
		Short:   "Remove files and trees from the volume, many at once",
		Long:    "Remove each PATH, as rm does. The root of the volume or of a mount is refused." + transferPathHelp,
		Example: "  kivo rm -r /mnt/kivo/plugins/shop\n  kivo rm -rf --config client.yaml kivo:/cache/pages",
		Args:    cobra.MinimumNArgs(1),
	}
	shared := newTransferCommand(global, command, transfer.Remove)
	shared.addDryRunFlag(command, "n")
	shared.addRecursiveFlags(command, "remove directories with all below them")
	command.Flags().BoolVarP(&shared.IgnoresMissing, "force", "f", false, "ignore paths that do not exist")
	return command
}

// addRecursiveFlags adds -r and -R.
func (shared *transferCommand) addRecursiveFlags(command *cobra.Command, usage string) {
	command.Flags().BoolVarP(&shared.IsRecursive, "recursive", "r", false, usage)
	alias := command.Flags().VarPF(command.Flags().Lookup("recursive").Value, "recursive-alias", "R", usage)
	alias.NoOptDefVal, alias.Hidden = "true", true
}
