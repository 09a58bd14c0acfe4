package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup"
	"github.com/kivane/kivo/internal/tools/backup/objectstore"
	"github.com/kivane/kivo/internal/tools/backup/repository"
)

const (
	repositoryVariable = "KIVO_BACKUP_REPOSITORY"
	keyVariable        = "KIVO_BACKUP_KEY"
	// backupMemoryLimit makes the garbage collector keep a command below 1 GiB, in bytes. GOMEMLIMIT overrides it.
	backupMemoryLimit = 704 << 20
	// A restore reads each byte at most once, and its rate is bounded by the write buffer per commit time. Both are in bytes.
	restoreCacheSize, restoreWriteBufferSize = 32 << 20, 224 << 20
)

func init() { register(groupOperate, newBackupCommand) }

// repositoryOptions are the flags that all subcommands of kivo backup share.
type repositoryOptions struct {
	location, keyPath, endpoint string
}

func newBackupCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup",
		Short: "Copy the volume to a directory or an S3 bucket, and back",
		Long: `A repository holds the backups of one cluster. Each is the whole volume at one instant, and any cluster
can restore it. S3 credentials come from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN.`,
		Example: `  kivo backup new-key backup.key
  export KIVO_BACKUP_REPOSITORY=/mnt/backups/kivo KIVO_BACKUP_KEY=backup.key
  kivo backup create --config admin.yaml
  kivo backup prune --keep 30
  kivo backup restore --config admin.yaml latest /`,
	}
	options := &repositoryOptions{}
	for _, child := range []*cobra.Command{
		newBackupCreateCommand(global, options), newBackupListCommand(options), newBackupVerifyCommand(options),
		newBackupPruneCommand(options), newBackupRestoreCommand(global, options),
	} {
		flags := child.Flags()
		flags.StringVar(&options.location, "repository", "", "directory or s3://BUCKET/PREFIX (default $"+repositoryVariable+")")
		flags.StringVar(&options.keyPath, "key", "", "`file` with the repository's age key (default $"+keyVariable+")")
		flags.StringVar(&options.endpoint, "s3-endpoint", "", "`URL` of the S3 service (default $AWS_ENDPOINT_URL)")
		command.AddCommand(child)
	}
	command.AddCommand(&cobra.Command{
		Use:     "new-key FILE",
		Short:   "Write a new encryption key",
		Example: "  kivo backup new-key backup.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := repository.WriteNewKey(arguments[0]); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Keep a copy away from the cluster: no backup can be read without it.\n", arguments[0])
			return err
		},
	})
	return command
}

func (options *repositoryOptions) getLocation() string {
	return cmp.Or(options.location, os.Getenv(repositoryVariable))
}

func (options *repositoryOptions) getEndpoint() string {
	return cmp.Or(options.endpoint, os.Getenv("AWS_ENDPOINT_URL"))
}

// getAbsoluteLocation returns a name of the repository that does not depend on the working directory, or on a mounted file system.
func (options *repositoryOptions) getAbsoluteLocation() (string, error) {
	if location := options.getLocation(); strings.Contains(location, "://") {
		return location + " at " + options.getEndpoint(), nil
	}
	return filepath.Abs(options.getLocation())
}

func (options *repositoryOptions) getKeyPath() string {
	return cmp.Or(options.keyPath, os.Getenv(keyVariable))
}

// runAction opens the repository for action, and names it in the error.
func (options *repositoryOptions) runAction(action func(*repository.Repository) error) error {
	location := options.getLocation()
	if location == "" {
		return usageError{errors.New("no repository: pass --repository LOCATION or set " + repositoryVariable)}
	}
	store, err := objectstore.Open(location, objectstore.S3Options{
		Endpoint: options.getEndpoint(), Region: os.Getenv("AWS_REGION"),
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	})
	var key *repository.Key
	if keyPath := options.getKeyPath(); err == nil && keyPath != "" {
		key, err = repository.LoadKey(keyPath)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(backupMemoryLimit)
	}
	if err == nil {
		err = action(repository.New(store, key))
	}
	if err != nil {
		return escapedError{fmt.Errorf("%s: %w", location, err)}
	}
	return nil
}

// backupOutput is how a subcommand reports.
type backupOutput struct {
	command         *cobra.Command
	isJSON, isQuiet bool
	progress        backup.Progress
	startTime       time.Time
	// damagedPaths is filled only with isJSON.
	damagedPaths []string
}

func newBackupOutput(command *cobra.Command) *backupOutput {
	output := &backupOutput{command: command, startTime: time.Now(), damagedPaths: []string{}}
	command.Flags().BoolVar(&output.isJSON, "json", false, "print the result as JSON")
	command.Flags().BoolVarP(&output.isQuiet, "quiet", "q", false, "print only errors")
	return output
}

func (output *backupOutput) reportDamage(path string, err error) {
	if output.command.PrintErrln(escapedError{fmt.Errorf("%s: %w", path, err)}); output.isJSON {
		output.damagedPaths = append(output.damagedPaths, escapeText([]byte(path)))
	}
}

func (output *backupOutput) getSeconds() float64 { return time.Since(output.startTime).Seconds() }

func (output *backupOutput) describeReads() string {
	seconds, inodeCount, size := output.getSeconds(), output.progress.Inodes.Load(), output.progress.Bytes.Load()
	return fmt.Sprintf("%.1f s: %d inodes (%.0f/s), %s read (%s/s)",
		seconds, inodeCount, float64(inodeCount)/seconds, humanize.IBytes(size), humanize.IBytes(uint64(float64(size)/seconds)))
}

func (output *backupOutput) runWithProgress(describe func() string, run func() error) error {
	if output.isQuiet {
		return run()
	}
	return runWithProgress(output.command, describe, run)
}

// printResult prints value with --json, and otherwise text.
func (output *backupOutput) printResult(value any, text string) (err error) {
	if output.isJSON {
		err = printJSON(output.command, value)
	} else if !output.isQuiet {
		_, err = fmt.Fprintln(output.command.OutOrStdout(), text)
	}
	return err
}

// backupSummary is a backup in JSON.
type backupSummary struct {
	Name       string    `json:"name"`
	Time       time.Time `json:"time"`
	InodeCount uint64    `json:"inodes"`
	Bytes      uint64    `json:"bytes"`
	SentBytes  uint64    `json:"sent_bytes"`
	// IsIncomplete is set if the volume was damaged. Only kivo backup create has the paths.
	IsIncomplete bool     `json:"incomplete"`
	DamagedPaths []string `json:"damaged,omitempty"`
}

func summarizeBackup(stored *backuppb.Backup) backupSummary {
	return backupSummary{
		Name: stored.Name, Time: time.Unix(0, stored.UnixNanoseconds).UTC().Truncate(time.Second),
		InodeCount: stored.InodeCount, Bytes: stored.ByteCount, SentBytes: stored.SentSize, IsIncomplete: stored.IsIncomplete,
	}
}

func newBackupListCommand(options *repositoryOptions) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the backups, oldest first", Example: "  kivo backup list --json", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.runAction(func(source *repository.Repository) error {
			catalog, err := source.ReadCatalog(command.Context())
			if err != nil {
				return err
			}
			summaries := make([]backupSummary, len(catalog.Backups))
			for index, stored := range catalog.Backups {
				summaries[index] = summarizeBackup(stored)
			}
			if *isJSON {
				return printJSON(command, summaries)
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintln(table, "NAME\tTIME\tINODES\tSIZE\tSENT\tINCOMPLETE")
			for _, summary := range summaries {
				fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%t\n", summary.Name, summary.Time.Format(time.RFC3339), summary.InodeCount,
					humanize.IBytes(summary.Bytes), humanize.IBytes(summary.SentBytes), summary.IsIncomplete)
			}
			if err = table.Flush(); catalog.Run != nil {
				command.PrintErrln("A further backup is running, or was interrupted.")
			}
			return err
		})
	}
	return command
}

func newBackupPruneCommand(options *repositoryOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "prune [--keep COUNT] [BACKUP...]",
		Short: "Delete backups, and free the space that no other needs",
		Long: `Delete the named backups, and with --keep all but the newest and the newest complete one. Then free the space
that no remaining backup needs. A backup that is being restored or verified stays. Other commands may run meanwhile.`,
		Example: "  kivo backup prune --keep 30 --dry-run\n  kivo backup prune 20270110T090000Z-12",
	}
	output, selection := newBackupOutput(command), backup.PruneOptions{}
	command.Flags().IntVar(&selection.KeepCount, "keep", 0, "`number` of newest backups to keep (default all)")
	command.Flags().BoolVarP(&selection.IsDryRun, "dry-run", "n", false, "print what would be deleted")
	command.RunE = func(command *cobra.Command, names []string) error {
		if selection.Names = names; command.Flags().Changed("keep") && selection.KeepCount < 1 {
			return usageError{fmt.Errorf("--keep is %d: expected at least 1", selection.KeepCount)}
		}
		return options.runAction(func(target *repository.Repository) error {
			var result backup.PruneResult
			describe := func() string {
				return fmt.Sprintf("%.1f s: %s freed", output.getSeconds(), humanize.IBytes(output.progress.StoredBytes.Load()))
			}
			err := output.runWithProgress(describe, func() (err error) {
				result, err = backup.Prune(command.Context(), target, selection, &output.progress)
				return err
			})
			if err != nil && len(result.Deleted) == 0 {
				return err
			}
			if result.IsVersioned {
				fmt.Fprintln(command.ErrOrStderr(), "the bucket keeps versions, so the space is free only once a rule has expired the noncurrent ones")
			}
			summary := map[string]any{
				"deleted": append([]string{}, result.Deleted...), "held": append([]string{}, result.Held...), "freed_bytes": output.progress.StoredBytes.Load(),
			}
			lastLine := describe()
			if selection.IsDryRun {
				lastLine = "(dry run)"
			}
			return errors.Join(err, output.printResult(summary, formatPruneResult(result)+lastLine))
		})
	}
	return command
}

func formatPruneResult(result backup.PruneResult) string {
	var text []byte
	for _, name := range result.Deleted {
		text = fmt.Appendf(text, "delete %s\n", name)
	}
	for _, name := range result.Held {
		text = fmt.Appendf(text, "keep %s, which is being read, or was by a command that was killed less than a day ago\n", name)
	}
	return string(text)
}
