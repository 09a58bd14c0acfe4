package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/tools/snapshotdiff"
)

func newSnapshotDiffCommand(global *globalOptions) *cobra.Command {
	var isJSON bool
	clients := &bulkClients{global: global, name: "snapshot diff"}
	command := &cobra.Command{
		Use:   "diff A B",
		Short: "List the paths that differ between two snapshots",
		Long: `List what turns snapshot A into snapshot B: + added, - removed, M modified, R renamed. A directory's
path ends in a slash. The time depends on the number of changes, and not on the size of the volume.`,
		Example: "  kivo snapshot diff hourly-20270110T090000Z hourly-20270110T100000Z",
		Args:    cobra.MatchAll(cobra.ExactArgs(2), checkSnapshotNames),
		RunE: func(command *cobra.Command, arguments []string) error {
			changes, err := compareSnapshots(command.Context(), clients, arguments[0], arguments[1])
			if err := errors.Join(err, clients.closeAll(command.Context())); err != nil {
				return err
			}
			if isJSON {
				return printJSON(command, summarizeChanges(changes))
			}
			return printChanges(command.OutOrStdout(), changes)
		},
	}
	clients.addRegionFlag(command.Flags())
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func compareSnapshots(ctx context.Context, clients *bulkClients, fromName, toName string) ([]snapshotdiff.Change, error) {
	connection, err := clients.connect(ctx, nil)
	if err != nil {
		return nil, err
	}
	from, err := connection.OpenSnapshot(ctx, fromName)
	if err != nil {
		return nil, err
	}
	to, err := connection.OpenSnapshot(ctx, toName)
	if err != nil {
		return nil, err
	}
	return snapshotdiff.Compare(ctx, from, to)
}

// changeSummary is a change in JSON. Its paths have the escapes of a Go string.
type changeSummary struct {
	Change      snapshotdiff.Kind `json:"change"`
	Path        string            `json:"path"`
	OldPath     string            `json:"old_path,omitempty"`
	IsDirectory bool              `json:"directory"`
}

func summarizeChanges(changes []snapshotdiff.Change) []changeSummary {
	summaries := make([]changeSummary, len(changes))
	for index, change := range changes {
		summaries[index] = changeSummary{
			change.Kind, escapeText([]byte(change.Path)), escapeText([]byte(change.OldPath)), change.IsDirectory,
		}
	}
	return summaries
}

func printChanges(output io.Writer, changes []snapshotdiff.Change) error {
	buffer := bufio.NewWriter(output)
	symbols := map[snapshotdiff.Kind]string{snapshotdiff.Added: "+", snapshotdiff.Removed: "-", snapshotdiff.Modified: "M"}
	for _, change := range summarizeChanges(changes) {
		if change.IsDirectory {
			change.Path, change.OldPath = strings.TrimSuffix(change.Path, "/")+"/", change.OldPath+"/"
		}
		if change.Change == snapshotdiff.Renamed {
			fmt.Fprintf(buffer, "R %s -> %s\n", change.OldPath, change.Path)
		} else {
			fmt.Fprintln(buffer, symbols[change.Change], change.Path)
		}
	}
	return buffer.Flush()
}
