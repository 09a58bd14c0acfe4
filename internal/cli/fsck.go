package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/tools/linkrepair"
)

func init() { register(groupInspect, newFsckCommand) }

func newFsckCommand(global *globalOptions) *cobra.Command {
	var (
		isJSON, skipsChunks, repairs bool
		region, snapshotName         string
	)
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check the volume's structure and count the copies of its data",
		Long: `Check reachability, link counts, extents and chunk references, and count the copies
of each chunk per region, including those that only snapshots need. The volume stays in use, and only --repair changes it.
The exit status is 1 if there is a problem or the check cannot be completed.`,
		Example: "  kivo fsck --config admin.yaml\n  kivo fsck --region europe --skip-chunks --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("snapshot") && snapshotName == "" {
				return usageError{errors.New("--snapshot is empty: 'kivo snapshot list' has the names")}
			}
			endpoint, err := global.loadEndpoint()
			if err != nil {
				return err
			}
			var report *fsck.Report
			if repairs {
				report, err = linkrepair.Run(command.Context(), endpoint, skipsChunks, func(change string) { command.PrintErrln(change) })
			} else {
				report, err = fsck.CheckSnapshot(command.Context(), endpoint, snapshotName, region, skipsChunks)
			}
			if err != nil {
				return err
			}
			if report.ProblemCount > 0 {
				err = fmt.Errorf("found %d problems", report.ProblemCount)
			}
			if len(report.LinkDamages) > 0 && !repairs && snapshotName == "" {
				err = fmt.Errorf("%w, of which 'kivo fsck --repair' can repair %d", err, len(report.LinkDamages))
			}
			if isJSON {
				return errors.Join(printJSON(command, report), err)
			}
			_, printErr := io.WriteString(command.OutOrStdout(), formatFsckReport(report, endpoint.Cluster.Regions, skipsChunks))
			return errors.Join(printErr, err)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&skipsChunks, "skip-chunks", false, "do not ask the chunk stores for their copies")
	command.Flags().StringVar(&region, "region", "", "check the shard replicas of this region (default: the first that answers)")
	command.Flags().StringVar(&snapshotName, "snapshot", "", "check the tree of the snapshot with this `name`, in place of the live one")
	command.Flags().BoolVar(&repairs, "repair", false, "remove entries that no inode accounts for, and name unreachable inodes lost+found.*")
	command.MarkFlagsMutuallyExclusive("repair", "region")
	command.MarkFlagsMutuallyExclusive("repair", "snapshot")
	return command
}

func formatFsckReport(report *fsck.Report, regions []string, skipsChunks bool) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Inodes:    %d (%d directories, %d unlinked), %d to %d per shard\n",
		report.InodeCount, report.DirectoryCount, report.OrphanCount, slices.Min(report.ShardInodeCounts), slices.Max(report.ShardInodeCounts))
	fmt.Fprintf(&text, "File data: %s\n", humanize.IBytes(report.ByteCount))
	if !skipsChunks {
		fmt.Fprintf(&text, "Chunks:    %d, of which %d lack a copy;", report.ChunkCount, report.DegradedChunkCount)
		for region, name := range regions {
			fmt.Fprintf(&text, " %s=%d", name, report.RegionCopyCounts[region])
		}
		text.WriteString("\n")
	}
	if report.RetainedChunkCount > 0 {
		fmt.Fprintf(&text, "Retained:  %d of these chunks are needed only by snapshots\n", report.RetainedChunkCount)
	}
	if report.SkippedInodeCount > 0 {
		fmt.Fprintf(&text, "Skipped:   %d inodes whose links across shards changed during the check\n", report.SkippedInodeCount)
	}
	fmt.Fprintf(&text, "Problems:  %d\n", report.ProblemCount)
	for _, problem := range report.Problems {
		if text.WriteString("  "); problem.Inode != 0 {
			fmt.Fprintf(&text, "inode %d: ", problem.Inode)
		}
		text.WriteString(problem.Description + "\n")
	}
	return text.String()
}
