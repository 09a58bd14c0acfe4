package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

func init() { register(groupOperate, newEvictCommand) }

// evictionTimeout covers a session term that a failover has restarted.
const evictionTimeout = 3 * volume.SessionTerm

func newEvictCommand(global *globalOptions) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "evict SESSION",
		Short: "End a client's session and release its locks",
		Long: `End a session, and return when its locks are free: within about 2 s if the client
is running, and 11 s if it is not. The client loses its unsaved writes. It opens
a new session automatically, and refuses writes until its processes release the locks
that they lost.`,
		Example: "  kivo locks\n  kivo evict 42",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			session, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return usageError{fmt.Errorf("SESSION is %q: expected a number from 'kivo sessions'", arguments[0])}
			}
			err = callSessionAdmin(command.Context(), global, evictionTimeout, func(ctx context.Context, admin sessionAdmin) error {
				_, err := admin.EvictSession(ctx, &controlpb.EvictSessionRequest{Session: session})
				return err
			})
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(command, map[string]uint64{"evicted_session": session})
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "evicted session %d\n", session)
			return err
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
