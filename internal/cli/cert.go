package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/provision"
)

func init() { register(groupOperate, newCertCommand) }

// certOptions are the flags of `kivo cert` and its subcommands.
type certOptions struct {
	global   *globalOptions
	validity time.Duration
}

func newCertCommand(global *globalOptions) *cobra.Command {
	cert := &certOptions{global: global}
	command := &cobra.Command{
		Use:   "cert",
		Short: "Issue, rotate and revoke certificates",
		Long: `Issue and rotate certificates in the directory of admin.yaml, which "kivo init" wrote.
Running nodes and mounts use replaced files for their next connections, without a restart.
To replace the authority, run add-ca, renew and retire-ca, and copy the files to all hosts after each.`,
		Example: "  kivo cert issue web --region east\n  kivo cert renew",
	}
	command.PersistentFlags().DurationVar(&cert.validity, "validity", pki.DefaultValidity, "lifetime of new certificates")
	command.AddCommand(
		cert.newIssueCommand(),
		cert.newListCommand(),
		cert.newRevokeCommand(),
		cert.newRotationCommand("renew", "Replace every key and certificate", "tls.key and tls.crt", (*provision.Directory).RenewCertificates),
		cert.newRotationCommand("add-ca", "Create a new signing authority, and keep trusting the earlier ones", "ca.crt", (*provision.Directory).AddAuthority),
		cert.newRotationCommand("retire-ca", "Stop trusting the earlier authorities and their certificates", "ca.crt", (*provision.Directory).RetireAuthorities),
	)
	return command
}

func (cert *certOptions) openDirectory() (*provision.Directory, error) {
	if cert.validity <= 0 || cert.validity > pki.AuthorityValidity {
		return nil, usageError{fmt.Errorf("--validity is %s: expected a positive duration of at most %s", cert.validity, pki.AuthorityValidity)}
	}
	directory, err := cert.global.openClusterDirectory()
	if err == nil {
		directory.Validity = cert.validity
	}
	return directory, err
}

func (cert *certOptions) newIssueCommand() *cobra.Command {
	var region, role, tenantName string
	var isReadOnly bool
	command := &cobra.Command{
		Use:     "issue NAME",
		Short:   "Write the configuration and certificate of a further client or administrator",
		Example: "  kivo cert issue web --region east\n  kivo cert issue blog-web --tenant blog\n  kivo cert issue on-call --role admin --validity 720h",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := cert.openDirectory()
			if err != nil {
				return err
			}
			path := provision.GetClientPath(directory.Path, arguments[0])
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				return errors.Join(fmt.Errorf("%s already exists", path), err)
			}
			identity := pki.Identity{Role: pki.Role(role), Name: arguments[0], IsReadOnly: isReadOnly}
			if command.Flags().Changed("tenant") {
				if identity.Tenant, err = findActiveTenant(command, cert.global, tenantName); err != nil {
					return err
				}
			}
			if err := directory.WriteIdentity(identity, config.Client{Region: region}); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), path)
			return nil
		},
	}
	command.Flags().StringVar(&region, "region", "", "region in which the client runs")
	command.Flags().StringVar(&role, "role", string(pki.RoleClient), "client or admin")
	command.Flags().StringVar(&tenantName, "tenant", "", "confine the client to the tree of the tenant with this `name`")
	command.Flags().BoolVar(&isReadOnly, "read-only", false, "make the nodes refuse the client's changes and exclusive locks")
	return command
}

func (cert *certOptions) newRotationCommand(name, summary, changedFiles string, rotate func(*provision.Directory) error) *cobra.Command {
	return &cobra.Command{
		Use:     name,
		Short:   summary,
		Example: "  kivo cert " + name + " --config admin.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := cert.openDirectory()
			if err != nil {
				return err
			}
			if err := rotate(directory); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Copy %s from each directory in %s/{nodes,clients} to its hosts.\n", changedFiles, directory.Path)
			return nil
		},
	}
}
