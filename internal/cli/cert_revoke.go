package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/access"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// sessionPollInterval is the period at which `kivo cert revoke` checks whether the sessions have ended.
	sessionPollInterval = 250 * time.Millisecond
	// registryExpiryDelay adds the margin for clock rates to RegistryTerm.
	registryExpiryDelay = volume.RegistryTerm + volume.RegistryTerm/(volume.LeaseTerm/volume.LeaseMargin)
)

type certificateRow struct {
	Name       string     `json:"name"`
	ID         string     `json:"id"`
	Role       pki.Role   `json:"role,omitempty"`
	Tenant     string     `json:"tenant,omitempty"`
	IsReadOnly bool       `json:"read_only"`
	ExpiresAt  *time.Time `json:"expires_at,omitempty"`
	// State is valid, expired, revoked, or tenant-deleted.
	State string `json:"state"`
}

func (cert *certOptions) newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the certificates of the directory, and the revoked ones",
		Example: "  kivo cert list",
		Args:    cobra.NoArgs,
	}
	setAdminAction(cert.global, command, func(call *adminCall, _ []string) error {
		certificates, err := cert.listCertificates()
		if err != nil {
			return err
		}
		registry, err := listAccess(call)
		if err != nil {
			return err
		}
		rows := buildCertificateRows(certificates, registry)
		if call.isJSON {
			return printJSON(command, rows)
		}
		table := newTable(command.OutOrStdout())
		fmt.Fprintln(table, "NAME\tID\tROLE\tSCOPE\tEXPIRES\tSTATE")
		for _, row := range rows {
			role, scope, expiry := "-", "-", "-"
			if row.ExpiresAt != nil {
				role, scope, expiry = string(row.Role), formatScope(row.Tenant, row.IsReadOnly), row.ExpiresAt.Format(time.DateOnly)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", row.Name, row.ID, role, scope, expiry, row.State)
		}
		return table.Flush()
	})
	return command
}

func (cert *certOptions) listCertificates() ([]provision.Certificate, error) {
	directory, err := cert.openDirectory()
	if err != nil {
		return nil, err
	}
	return directory.ListCertificates()
}

func formatScope(tenant string, isReadOnly bool) string {
	scope := "volume"
	if tenant != "" {
		scope = "tenant " + tenant
	}
	if isReadOnly {
		scope += ", read-only"
	}
	return scope
}

// getTenantName returns "" for id 0, and the ID in hexadecimal for a tenant that registry lacks.
func getTenantName(registry *controlpb.AccessRegistry, id uint64) string {
	if record := access.FindTenant(registry, id); record != nil || id == 0 {
		return record.GetName()
	}
	return fmt.Sprintf("%016x", id)
}

func buildCertificateRows(certificates []provision.Certificate, registry *controlpb.AccessRegistry) (rows []certificateRow) {
	isListed := map[string]bool{}
	for _, certificate := range certificates {
		tenant := uint64(certificate.Tenant)
		row := certificateRow{
			Name: escapeText([]byte(certificate.Name)), ID: certificate.CertificateID, Role: certificate.Role, State: "valid",
			Tenant: getTenantName(registry, tenant), IsReadOnly: certificate.IsReadOnly, ExpiresAt: &certificate.Expiry,
		}
		switch {
		case certificate.Role != pki.RoleNode && access.IsRevoked(registry, row.ID):
			row.State = "revoked"
		case time.Now().After(certificate.Expiry):
			row.State = "expired"
		case tenant != 0 && access.FindActiveTenant(registry, tenant) == nil:
			row.State = "tenant-deleted"
		}
		rows, isListed[row.ID] = append(rows, row), true
	}
	for _, revocation := range registry.Revocations {
		if !isListed[revocation.CertificateId] {
			rows = append(rows, certificateRow{Name: escapeText([]byte(revocation.Name)), ID: revocation.CertificateId, State: "revoked"})
		}
	}
	return rows
}

func (cert *certOptions) newRevokeCommand() *cobra.Command {
	var id string
	command := &cobra.Command{
		Use:   "revoke {NAME | --id ID}",
		Short: "Refuse a certificate of a client or an administrator for good, and end its sessions",
		Long: `Refuse a certificate for good, with every renewal of it. Nodes close its connections within about 2 s.
The command returns after about 11 s, when its sessions have ended, their locks are free, and no node serves it a file,
even one that is cut off. Its clients lose their unsaved writes.`,
		Example: "  kivo cert revoke web\n  kivo cert revoke --id 5f0c1d2e3a4b6978",
		Args:    cobra.MaximumNArgs(1),
	}
	command.Flags().StringVar(&id, "id", "", "the certificate's `ID`, from kivo cert list or kivo sessions")
	setAdminAction(cert.global, command, func(call *adminCall, arguments []string) error {
		if (id == "") == (len(arguments) == 0) {
			return usageError{errors.New("expected either NAME or --id")}
		}
		revocation, err := cert.buildRevocation(arguments, id)
		if err != nil {
			return err
		}
		change := &controlpb.AccessChange{Kind: &controlpb.AccessChange_Revoke{Revoke: revocation}}
		if _, err := callService(call, "revocations", controlpb.NewAccessAdminClient, controlpb.AccessAdminClient.ChangeAccess, change); err != nil {
			return err
		}
		if err := waitForRevocation(call, revocation); err != nil {
			return fmt.Errorf("certificate %s is revoked, but may still be in use: %w", revocation.CertificateId, err)
		}
		return call.printResult(map[string]string{"revoked_id": revocation.CertificateId}, "revoked certificate %s\n", revocation.CertificateId)
	})
	return command
}

// buildRevocation selects the certificate with the name in arguments, or with id. Only a name needs the cluster directory.
func (cert *certOptions) buildRevocation(arguments []string, id string) (*controlpb.Revocation, error) {
	certificates, err := cert.listCertificates()
	matches := slices.DeleteFunc(slices.Clone(certificates), func(certificate provision.Certificate) bool {
		return certificate.CertificateID != id && !slices.Contains(arguments, certificate.Name)
	})
	revocation := &controlpb.Revocation{CertificateId: id, UnixTime: time.Now().Unix()}
	switch {
	case len(matches) > 1:
		return nil, fmt.Errorf("%d certificates have the name %q: select one with --id", len(matches), matches[0].Name)
	case len(matches) == 1 && matches[0].Role == pki.RoleNode:
		return nil, fmt.Errorf("%q is the certificate of a node, which cannot be revoked: replace the authority", matches[0].Name)
	case len(matches) == 1:
		revocation.CertificateId, revocation.Name = matches[0].CertificateID, matches[0].Name
		revocation.CoversName = !slices.ContainsFunc(certificates, func(other provision.Certificate) bool {
			return other.Role != pki.RoleNode && other.Name == revocation.Name && other.CertificateID != revocation.CertificateId
		})
	case id != "":
		if err := pki.CheckCertificateID(id); err != nil {
			return nil, usageError{err}
		}
	case err != nil:
		return nil, err
	default:
		return nil, fmt.Errorf("no certificate has the name %q: see `kivo cert list`", arguments[0])
	}
	return revocation, nil
}

// mayBeRevoked reports whether session may have the certificate of revocation. A session from before cluster version 4 has none on record,
// and one of the same name may be an earlier renewal. Either has another certificate if a node has renewed it within refusalAge.
func mayBeRevoked(session *controlpb.SessionStatus, revocation *controlpb.Revocation, refusalAge time.Duration) bool {
	caller := session.Record.GetOpening().GetCaller()
	isUnknown := caller.GetCertificateId() == "" || revocation.CoversName && string(caller.GetCertificateName()) == revocation.Name
	// Build tells a renewal from the election of the leader, which also resets the idle time.
	isRenewed := session.Build != nil && time.Duration(session.IdleNanoseconds) < refusalAge
	return caller.GetCertificateId() == revocation.CertificateId || isUnknown && !isRenewed
}

// waitForRevocation waits until every node knows the committed revocation or serves no file, and until its sessions have ended.
func waitForRevocation(call *adminCall, revocation *controlpb.Revocation) error {
	if wait.Sleep(call.ctx, registryExpiryDelay) != nil {
		return context.Cause(call.ctx)
	}
	for refusalTime := time.Now(); ; {
		refusalAge := time.Since(refusalTime)
		listing, err := callAnyNode(call.nodes, adminHedgeDelay, func(connection grpc.ClientConnInterface) (*controlpb.ListSessionsResponse, error) {
			return controlpb.NewSessionAdminClient(connection).ListSessions(call.ctx, &controlpb.ListSessionsRequest{})
		})
		if !slices.ContainsFunc(listing.GetSessions(), func(session *controlpb.SessionStatus) bool { return mayBeRevoked(session, revocation, refusalAge) }) {
			return err
		}
		if wait.Sleep(call.ctx, sessionPollInterval) != nil {
			return context.Cause(call.ctx)
		}
	}
}

func listAccess(call *adminCall) (*controlpb.AccessRegistry, error) {
	return callService(call, "revocations", controlpb.NewAccessAdminClient, controlpb.AccessAdminClient.ListAccess, &controlpb.ListAccessRequest{})
}
