package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/pb/controlpb"
)

func init() { register(groupInspect, newSessionsCommand) }

// sessionQueryTimeout bounds a command that lists sessions or locks.
const sessionQueryTimeout = 15 * time.Second

// sessionClient names the client of a session. Host and Mount are printable text.
type sessionClient struct {
	Session uint64 `json:"session"`
	Host    string `json:"host"`
	Mount   string `json:"mount"`
	Region  string `json:"region"`
}

type sessionRow struct {
	sessionClient
	State         string    `json:"state"`
	OpenedAt      time.Time `json:"opened_at"`
	IdleSeconds   float64   `json:"idle_seconds"`
	HoldsMoveLock bool      `json:"holds_move_lock"`
	// Certificate, CertificateID and Address are empty for a session that opened before cluster version 4.
	Certificate   string `json:"certificate,omitempty"`
	CertificateID string `json:"certificate_id,omitempty"`
	Address       string `json:"address,omitempty"`
	// Version is the client's build, if it reports one. SupportedVersion is 0 while the control leader does not know it.
	Version          string `json:"version,omitempty"`
	SupportedVersion uint32 `json:"supported_cluster_version,omitempty"`

	load *clientLoad
}

func (row sessionRow) formatCertificate() string {
	if row.CertificateID == "" {
		return "unknown"
	}
	return fmt.Sprintf("%s (%s)", row.Certificate, row.CertificateID)
}

func (row sessionRow) formatVersion() string {
	switch {
	case row.SupportedVersion == 0:
		return "unknown"
	case row.Version == "":
		return strconv.Itoa(int(row.SupportedVersion))
	}
	return fmt.Sprintf("%d, build %s", row.SupportedVersion, row.Version)
}

func newSessionsCommand(global *globalOptions) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "sessions",
		Short: "List the connected clients",
		Long: `List the client sessions. IDLE is the time since the last renewal; a session expires at 10 s.
ADDRESS is where the session was opened from, as a node saw it. VERSION is the latest cluster version that the client supports, and its build.`,
		Example: "  kivo sessions\n  kivo sessions --json | jq '.[] | select(.region == \"west\")'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var rows []sessionRow
			err := callSessionAdmin(command.Context(), global, sessionQueryTimeout, func(ctx context.Context, admin sessionAdmin) (err error) {
				rows, err = admin.listSessionRows(ctx)
				return err
			})
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(command, rows)
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintln(table, "SESSION\tSTATE\tREGION\tHOST\tMOUNT\tOPENED\tIDLE\tCERTIFICATE\tADDRESS\tVERSION")
			for _, row := range rows {
				fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%.1fs\t%s\t%s\t%s\n",
					row.Session, row.State, row.Region, row.Host, row.Mount, row.OpenedAt.Format(time.RFC3339), row.IdleSeconds,
					row.formatCertificate(), cmp.Or(row.Address, "unknown"), row.formatVersion())
			}
			return table.Flush()
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

type sessionAdmin struct {
	controlpb.SessionAdminClient
	regions []string
}

func (admin sessionAdmin) listSessionRows(ctx context.Context) ([]sessionRow, error) {
	response, err := admin.ListSessions(ctx, &controlpb.ListSessionsRequest{})
	if err != nil {
		return nil, err
	}
	rows := []sessionRow{}
	for _, session := range response.GetSessions() {
		record := session.GetRecord()
		client, caller := record.GetOpening().GetClient(), record.GetOpening().GetCaller()
		var load *clientLoad
		if rates := session.GetLoad(); rates != nil {
			load = &clientLoad{rates.Reads, rates.Writes, rates.ReadBytes, rates.WrittenBytes}
		}
		rows = append(rows, sessionRow{
			sessionClient: sessionClient{
				Session: record.GetId(), Region: admin.regions[client.GetRegion()],
				Host: escapeText(client.GetHostName()), Mount: escapeText(client.GetMountName()),
			},
			State:       strings.ToLower(strings.TrimPrefix(record.GetState().String(), "SESSION_STATE_")),
			OpenedAt:    time.Unix(record.GetOpening().GetUnixTime(), 0).UTC(),
			IdleSeconds: time.Duration(session.GetIdleNanoseconds()).Round(time.Millisecond).Seconds(),
			Certificate: escapeText(caller.GetCertificateName()), CertificateID: caller.GetCertificateId(), Address: caller.GetAddress(),
			HoldsMoveLock: record.GetId() == response.GetMoveLockHolder(),
			Version:       escapeText(session.GetBuild().GetVersion()), SupportedVersion: session.GetBuild().GetSupportedVersion(),
			load: load,
		})
	}
	return rows, nil
}
