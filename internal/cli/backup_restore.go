package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/tools/backup"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/transfer"
)

// runWithHold keeps a prune from deleting the backup of reader during read, unless the repository is read-only.
func runWithHold(command *cobra.Command, reader *backup.Reader, read func() error) error {
	release, err := reader.Hold(command.Context())
	if err != nil {
		command.PrintErrln(escapedError{fmt.Errorf("the repository is not writable, so a prune can delete %s while it is read: %w", reader.Name, err)})
		return read()
	}
	defer func() {
		if err := release(); err != nil {
			command.PrintErrln(escapedError{fmt.Errorf("a prune keeps %s for another day: %w", reader.Name, err)})
		}
	}()
	return read()
}

func newBackupVerifyCommand(options *repositoryOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [BACKUP]",
		Short: "Read a whole backup, and name each path that is damaged",
		Long: `Read every inode and all data of BACKUP, or of the newest one, and check their checksums. It needs no cluster.
The exit status is 1 if any path is damaged. Nothing below a damaged directory can be restored.`,
		Example: "  kivo backup verify\n  kivo backup verify 20270110T090000Z-12",
		Args:    cobra.MaximumNArgs(1),
	}
	output := newBackupOutput(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return options.runAction(func(source *repository.Repository) error {
			reader, err := backup.Open(command.Context(), source, append(arguments, backup.LatestName)[0])
			if err != nil {
				return err
			}
			err = runWithHold(command, reader, func() error {
				return output.runWithProgress(output.describeReads, func() error { return reader.Verify(command.Context(), &output.progress, output.reportDamage) })
			})
			if err != nil && (!output.isJSON || !errors.Is(err, repository.ErrDamaged)) {
				return err
			}
			summary := map[string]any{"name": reader.Name, "inodes": output.progress.Inodes.Load(), "bytes": output.progress.Bytes.Load(), "damaged": output.damagedPaths}
			return errors.Join(err, output.printResult(summary, fmt.Sprintf("%s\nBackup %s is intact.", output.describeReads(), reader.Name)))
		})
	}
	return command
}

func newBackupRestoreCommand(global *globalOptions, options *repositoryOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore BACKUP PATH [--to PATH | --to-local PATH]",
		Short: "Bring a file, a tree or the whole volume back from a backup",
		Long: `Copy PATH from BACKUP, which may be "latest", to the same path of the configured volume. That may be a new
cluster's. Owners, modes, times, links, holes and extended attributes are kept.

A file that differs from the backup is replaced atomically, unless --keep-existing is given. Files
that the backup lacks stay, unless --delete is given. Run the same command again to resume.
The exit status is 1 if any path failed.`,
		Example: `  kivo backup restore --config admin.yaml latest /
  kivo backup restore --config admin.yaml 20270110T090000Z-12 /sites/blog --to /sites/blog-restored
  kivo backup restore latest /sites/blog --to-local ./blog`,
	}
	var destination, localPath string
	restore := func(ctx context.Context, arguments []string, transferOptions transfer.Options, progress *transfer.Progress) error {
		return options.runAction(func(source *repository.Repository) error {
			reader, err := backup.Open(ctx, source, arguments[0])
			if err != nil {
				return err
			}
			if _, err := reader.Resolve(ctx, strings.TrimPrefix(arguments[1], transfer.VolumePrefix)); err != nil {
				return fmt.Errorf("%q in backup %s: %w", arguments[1], reader.Name, err)
			}
			// The location of a bucket is no path, and is ignored.
			transferOptions.InputPaths = []string{options.getLocation()}
			if keyPath := options.getKeyPath(); keyPath != "" {
				transferOptions.InputPaths = append(transferOptions.InputPaths, keyPath)
			}
			copyFiles := func() error {
				if localPath != "" {
					return transfer.ExtractBackup(ctx, reader, arguments[1], localPath, transferOptions, progress)
				}
				return transfer.RestoreBackup(ctx, reader, arguments[1], destination, transferOptions, progress)
			}
			if transferOptions.IsDryRun {
				return copyFiles()
			}
			return runWithHold(command, reader, copyFiles)
		})
	}
	shared := newTransferCommand(global, command, restore)
	shared.clients.cacheSize, shared.clients.writeBufferSize = restoreCacheSize, restoreWriteBufferSize
	command.Args = cobra.MatchAll(cobra.ExactArgs(2), func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("to-local") && (localPath == "" || command.Flags().Changed("to")) {
			return errors.New("--to-local needs a path, and excludes --to")
		}
		return shared.checkRestoreArguments(command, arguments[1], destination)
	})
	shared.addRestoreFlags(command, &destination, "backup")
	command.Flags().StringVar(&localPath, "to-local", "", "`path` of this host that the copy gets; no cluster is needed")
	command.Flags().BoolVar(&shared.ComparesContent, "compare-content", true, "also compare the bytes of files whose size and time match")
	return command
}
