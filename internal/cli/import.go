package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/importer"
)

const (
	importProgressInterval = 2 * time.Second
	// importSessionTimeout bounds the opening and the closing of the session.
	importSessionTimeout = 30 * time.Second
)

func init() { register(groupOperate, newImportCommand) }

func newImportCommand(global *globalOptions) *cobra.Command {
	var (
		options importer.Options
		region  string
		isJSON  bool
	)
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
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Parallelism < 1 || options.Parallelism > importer.MaxParallelism {
				return usageError{fmt.Errorf("--parallelism is %d: expected 1 to %d", options.Parallelism, importer.MaxParallelism)}
			}
			options.Source, options.Destination = arguments[0], arguments[1]
			options.OnFailure = func(path string, err error) { command.PrintErrf("%q: %q\n", path, err.Error()) }
			return runBulkLoad(command, global, region, func(connection *client.Client, start time.Time) error {
				progress := &importer.Progress{}
				describe := func() string { return summarizeImport(progress, start).String() }
				err := runWithProgress(command, describe, func() error { return importer.Run(command.Context(), connection, options, progress) })
				if isJSON {
					return errors.Join(err, printJSON(command, summarizeImport(progress, start)))
				}
				_, printErr := fmt.Fprintln(command.OutOrStdout(), describe())
				return errors.Join(err, printErr)
			})
		},
	}
	flags := command.Flags()
	flags.BoolVar(&options.DeletesExtras, "delete", false, "remove what DESTINATION has and SOURCE lacks")
	flags.BoolVar(&options.ComparesContent, "compare-content", false, "compare the bytes of files whose size and time match, and copy those that differ")
	flags.BoolVar(&options.SkipsVerification, "skip-verification", false, "do not read copies back")
	flags.IntVar(&options.Parallelism, "parallelism", importer.DefaultParallelism, "directories, batches and files in progress at once")
	flags.StringVar(&region, "region", "", "region that this host is in (default: from the configuration)")
	flags.BoolVar(&isJSON, "json", false, "print the summary as JSON")
	return command
}

// runBulkLoad calls load within a client session.
func runBulkLoad(command *cobra.Command, global *globalOptions, region string, load func(connection *client.Client, start time.Time) error) error {
	configPath, err := global.getConfigPath()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), importSessionTimeout)
	defer cancel()
	connection, err := client.Connect(ctx, client.Options{ConfigPath: configPath, Region: region, Name: command.Name()})
	if err != nil {
		return err
	}
	err = load(connection, time.Now())
	closeCtx, cancelClose := context.WithTimeout(context.WithoutCancel(ctx), importSessionTimeout)
	defer cancelClose()
	return errors.Join(err, connection.Close(closeCtx))
}

// runWithProgress prints the result of describe to standard error at intervals, until run returns.
func runWithProgress(command *cobra.Command, describe func() string, run func() error) error {
	done := make(chan error)
	go func() { done <- run() }()
	for ticks := time.Tick(importProgressInterval); ; {
		select {
		case <-ticks:
			command.PrintErrln(describe())
		case err := <-done:
			return err
		}
	}
}

type importSummary struct {
	Scanned     uint64  `json:"scanned"`
	Copied      uint64  `json:"copied"`
	CopiedBytes uint64  `json:"copied_bytes"`
	Verified    uint64  `json:"verified"`
	Updated     uint64  `json:"updated"`
	Unchanged   uint64  `json:"unchanged"`
	Deleted     uint64  `json:"deleted"`
	Extra       uint64  `json:"extra"`
	Unstable    uint64  `json:"unstable"`
	Failed      uint64  `json:"failed"`
	Seconds     float64 `json:"seconds"`
}

func summarizeImport(progress *importer.Progress, start time.Time) importSummary {
	return importSummary{
		Scanned: progress.Scanned.Load(), Copied: progress.Copied.Load(), CopiedBytes: progress.CopiedBytes.Load(), Verified: progress.Verified.Load(),
		Updated: progress.Updated.Load(), Unchanged: progress.Unchanged.Load(), Deleted: progress.Deleted.Load(), Extra: progress.Extra.Load(),
		Unstable: progress.Unstable.Load(), Failed: progress.Failed.Load(), Seconds: time.Since(start).Seconds(),
	}
}

func (s importSummary) String() string {
	return fmt.Sprintf("%.1f s: %d scanned, %d copied (%s, %.0f/s), %d verified, %d updated, %d unchanged, %d deleted, %d extra, %d unstable, %d failed",
		s.Seconds, s.Scanned, s.Copied, humanize.IBytes(s.CopiedBytes), float64(s.Copied)/s.Seconds,
		s.Verified, s.Updated, s.Unchanged, s.Deleted, s.Extra, s.Unstable, s.Failed)
}
