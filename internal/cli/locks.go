package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/lockrange"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
)

func init() { register(groupInspect, newLocksCommand) }

type lockRow struct {
	// Inode is a string in JSON, because inode numbers exceed the integers of a double.
	Inode uint64 `json:"inode,string"`
	Kind  string `json:"kind"`
	State string `json:"state"`
	Mode  string `json:"mode"`
	Start uint64 `json:"start"`
	// End is inclusive. It is null if the range extends to the end of the file.
	End *uint64 `json:"end"`
	sessionClient
}

func newLocksCommand(global *globalOptions) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "locks",
		Short: "List the file locks, with their holders and waiters",
		Long: `List the locks that sessions hold or wait for; waiters are in queue order.
A lock stays listed for up to 1 s after its last unlock. INODE is the number
that "ls -i" and "find -inum" use on a mount.`,
		Example: "  kivo locks\n  kivo locks --json | jq '.[] | select(.state == \"waiting\")'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var listing *controlpb.ListLocksResponse
			var sessions []sessionRow
			err := callSessionAdmin(command.Context(), global, sessionQueryTimeout, func(ctx context.Context, admin sessionAdmin) (err error) {
				if listing, err = admin.ListLocks(ctx, &controlpb.ListLocksRequest{}); err == nil {
					sessions, err = admin.listSessionRows(ctx)
				}
				return err
			})
			if err != nil {
				return err
			}
			if listing.GetIsTruncated() {
				command.PrintErrln("warning: a shard has more locks than fit in one listing, and the rest are omitted")
			}
			rows := buildLockRows(listing.GetLocks(), sessions)
			if isJSON {
				return printJSON(command, rows)
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintln(table, "INODE\tKIND\tSTATE\tMODE\tRANGE\tSESSION\tREGION\tHOST\tMOUNT")
			for _, row := range rows {
				end := "EOF"
				if row.End != nil {
					end = strconv.FormatUint(*row.End, 10)
				}
				fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d-%s\t%d\t%s\t%s\t%s\n",
					row.Inode, row.Kind, row.State, row.Mode, row.Start, end, row.Session, row.Region, row.Host, row.Mount)
			}
			return table.Flush()
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func buildLockRows(locks []*metapb.InodeLocks, sessions []sessionRow) []lockRow {
	clients := make(map[uint64]sessionClient, len(sessions))
	for _, session := range sessions {
		clients[session.Session] = session.sessionClient
	}
	rows := []lockRow{}
	for _, entry := range locks {
		addRow := func(state string, session uint64, bytes *metapb.LockRange) {
			row := lockRow{
				Inode: entry.GetInode(), State: state, Start: bytes.GetStart(), sessionClient: clients[session],
				Kind: strings.ToLower(strings.TrimPrefix(entry.GetKind().String(), "LOCK_KIND_")),
				Mode: strings.ToLower(strings.TrimPrefix(bytes.GetMode().String(), "LOCK_MODE_")),
			}
			row.Session = session
			if bytes.GetEnd() != lockrange.MaxOffset {
				row.End = &bytes.End
			}
			rows = append(rows, row)
		}
		for _, holder := range entry.GetTable().GetHolders() {
			for _, held := range holder.GetRanges() {
				addRow("held", holder.GetSession(), held)
			}
		}
		for _, waiter := range entry.GetTable().GetWaiters() {
			addRow("waiting", waiter.GetSession(), waiter.GetRequest().GetRange())
		}
	}
	return rows
}
