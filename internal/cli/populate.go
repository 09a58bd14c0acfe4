package cli

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/tools/bench"
)

func init() { register(groupTest, newPopulateCommand) }

func newPopulateCommand(global *globalOptions) *cobra.Command {
	var population bench.Population
	clients := bulkClients{global: global, name: "populate"}
	command := &cobra.Command{
		Use:   "populate DESTINATION",
		Short: "Fill a new directory with many small files, for tests of scale",
		Long: `Fill the new directory DESTINATION of the volume with files of pseudorandom names and content,
through the same batches as kivo import. "kivo bench namespace" reads and verifies them.`,
		Example: "  kivo populate --config client.yaml --files 10000000 /load",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			population.Root = arguments[0]
			ctx := command.Context()
			connection, err := clients.connect(ctx, nil)
			if err != nil {
				return err
			}
			var createdCount atomic.Int64
			start := time.Now()
			describe := func() string {
				seconds := time.Since(start).Seconds()
				return fmt.Sprintf("%.1f s: %d files (%.0f/s)", seconds, createdCount.Load(), float64(createdCount.Load())/seconds)
			}
			err = runWithProgress(command, describe, func() error { return bench.Populate(ctx, connection, population, &createdCount) })
			_, printErr := fmt.Fprintln(command.OutOrStdout(), describe())
			return errors.Join(err, printErr, clients.closeAll(ctx))
		},
	}
	command.Flags().Int64Var(&population.FileCount, "files", 1_000_000, "number of files")
	command.Flags().Int64Var(&population.FilesPerDirectory, "files-per-directory", 1024, "number of files in each directory")
	command.Flags().IntVar(&population.FileSize, "file-size", 16, "bytes in each file")
	clients.addRegionFlag(command.Flags())
	return command
}
