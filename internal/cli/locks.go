package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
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
		Short: "List the file locks and write leases, with their holders and waiters",
		Long: `List the locks that sessions hold or wait for; waiters are in queue order.
A lock stays listed for up to 1 s after its last unlock, and a write lease for
up to 1 s after its file is closed. INODE is the number that "ls -i" and
"find -inum" use on a mount.`,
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
			leases, err := listWriteLeases(command, global)
			if err != nil {
				return err
			}
			rows := buildLockRows(listing.GetLocks(), leases, sessions)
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

// listWriteLeases asks every node, because only the replica that granted a lease knows it.
func listWriteLeases(command *cobra.Command, global *globalOptions) (leases []*metapb.WriteLeaseHolder, _ error) {
	endpoint, err := global.loadEndpoint()
	if err != nil {
		return nil, err
	}
	listings, silentNodes, err := callEachNode(command.Context(), endpoint, func(ctx context.Context, node grpc.ClientConnInterface) (*metapb.WriteLeaseListing, error) {
		return metapb.NewOwnershipClient(node).ListWriteLeases(ctx, &metapb.ListWriteLeasesRequest{})
	})
	for _, name := range silentNodes {
		command.PrintErrf("warning: node %s did not answer, and its write leases are omitted\n", name)
	}
	for _, listing := range listings {
		if leases = append(leases, listing.result.GetHolders()...); listing.result.GetIsTruncated() {
			command.PrintErrf("warning: node %s has more write leases than fit in one listing, and the rest are omitted\n", listing.nodeName)
		}
	}
	slices.SortFunc(leases, func(left, right *metapb.WriteLeaseHolder) int {
		return cmp.Or(cmp.Compare(left.GetInode(), right.GetInode()), cmp.Compare(left.GetToken(), right.GetToken()))
	})
	return leases, err
}

func buildLockRows(locks []*metapb.InodeLocks, leases []*metapb.WriteLeaseHolder, sessions []sessionRow) []lockRow {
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
	for _, holder := range leases {
		row := lockRow{
			Inode: holder.GetInode(), Kind: "write-lease", State: "held", sessionClient: clients[holder.GetSession()],
			Mode: strings.ToLower(strings.TrimPrefix(holder.GetMode().String(), "WRITE_MODE_")),
		}
		if row.Session = holder.GetSession(); holder.GetIsWaiting() {
			row.State = "waiting"
		} else if holder.GetIsRecalled() {
			row.State = "recalled"
		}
		rows = append(rows, row)
	}
	return rows
}
