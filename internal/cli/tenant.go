package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/tools/transfer"
	"github.com/kivane/kivo/internal/volume"
)

func init() { register(groupOperate, newTenantCommand) }

// tenantRow is a tenant in the output of `kivo tenant` and `kivo quota`. A limit of 0 is none.
type tenantRow struct {
	Name      string `json:"name"`
	Path      string `json:"path"`
	State     string `json:"state"`
	Failure   string `json:"failure,omitempty"`
	UsedSize  uint64 `json:"used_bytes"`
	SizeLimit uint64 `json:"limit_bytes"`
	UsedFiles uint64 `json:"used_files"`
	FileLimit uint64 `json:"limit_files"`
}

// tenantAction returns the tenants to print.
type tenantAction func(ctx context.Context, admin *client.Client, arguments []string) ([]client.Tenant, error)

// setTenantAction gives command the flag --json, and a body that runs action with a session and prints its tenants.
func setTenantAction(global *globalOptions, command *cobra.Command, action tenantAction) *cobra.Command {
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var tenants []client.Tenant
		if err := runWithSession(command, global, func(admin *client.Client) (err error) {
			tenants, err = action(command.Context(), admin, arguments)
			return err
		}); err != nil {
			return err
		}
		return printTenants(command, tenants, *isJSON)
	}
	return command
}

func runWithSession(command *cobra.Command, global *globalOptions, run func(*client.Client) error) error {
	clients := &bulkClients{global: global, name: command.CommandPath()}
	connection, err := clients.connect(command.Context(), nil)
	if err != nil {
		return err
	}
	return errors.Join(run(connection), clients.closeAll(command.Context()))
}

func printTenants(command *cobra.Command, tenants []client.Tenant, isJSON bool) error {
	rows := []tenantRow{}
	for _, tenant := range tenants {
		rows = append(rows, tenantRow{
			Name: tenant.Name, Path: escapeText([]byte(tenant.Path)), State: tenant.State, Failure: tenant.Failure,
			UsedSize: tenant.UsedSize, SizeLimit: tenant.Quota.Size, UsedFiles: tenant.UsedFileCount, FileLimit: tenant.Quota.FileCount,
		})
	}
	if isJSON {
		return printJSON(command, rows)
	}
	formatCount := func(count uint64) string { return strconv.FormatUint(count, 10) }
	formatLimit := func(limit uint64, format func(uint64) string) string {
		if limit == 0 {
			return noLimit
		}
		return format(limit)
	}
	table := newTable(command.OutOrStdout())
	fmt.Fprintln(table, "NAME\tPATH\tUSED\tSIZE LIMIT\tFILES\tFILE LIMIT\tSTATE")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\t%s\n", row.Name, row.Path, humanize.IBytes(row.UsedSize),
			formatLimit(row.SizeLimit, humanize.IBytes), row.UsedFiles, formatLimit(row.FileLimit, formatCount),
			strings.TrimSuffix(row.State+": "+row.Failure, ": "))
	}
	return table.Flush()
}

func newTenantCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "tenant",
		Short:   "Give a tree its own certificates, usage and quota",
		Example: "  kivo tenant create blog /sites/blog\n  kivo cert issue blog-web --tenant blog --region east",
	}
	create := &cobra.Command{
		Use:   "create NAME PATH",
		Short: "Make an existing directory a tenant",
		Long: `Make the directory at PATH, from the root of the volume, a tenant. The tree stays in use while its inodes are labelled.
The command returns when that is done. If it is interrupted, the cluster goes on; "kivo tenant list" shows the progress.
Tenants do not nest. Afterwards a rename or a hard link across the boundary fails with EXDEV.`,
		Example: "  kivo tenant create blog /sites/blog",
		Args: cobra.MatchAll(cobra.ExactArgs(2), func(_ *cobra.Command, arguments []string) error {
			return errors.Join(volume.CheckTenantName(arguments[0]), checkVolumePath(arguments[1]))
		}),
	}
	remove := &cobra.Command{
		Use:     "delete NAME",
		Short:   "End a tenant's sessions, certificates and quota, and keep its files",
		Example: "  kivo tenant delete blog",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWithSession(command, global, func(admin *client.Client) error {
				tenant, err := admin.FindTenant(command.Context(), arguments[0])
				if err == nil {
					err = admin.DeleteTenant(command.Context(), tenant)
				}
				if err == nil {
					_, err = fmt.Fprintf(command.OutOrStdout(), "deleted tenant %s; its files remain\n", tenant.Name)
				}
				return err
			})
		},
	}
	command.AddCommand(setTenantAction(global, create, createTenant), newTenantListCommand(global, "tenant"), remove)
	return command
}

func checkVolumePath(path string) error {
	if strings.TrimPrefix(path, transfer.VolumePrefix) == "" {
		return errors.New("PATH is empty: expected a directory of the volume, such as /sites/blog")
	}
	return nil
}

func createTenant(ctx context.Context, admin *client.Client, arguments []string) ([]client.Tenant, error) {
	tenant, err := createTenantAndAwaitLeases(ctx, admin, arguments[0], strings.TrimPrefix(arguments[1], transfer.VolumePrefix), client.Quota{})
	return []client.Tenant{tenant}, err
}

// createTenantAndAwaitLeases returns once no mount can use a write lease from before the creation. Such a lease has no allowance.
// The creation recalls it, and that of a mount that is cut off expires.
func createTenantAndAwaitLeases(ctx context.Context, admin *client.Client, name, path string, quota client.Quota) (client.Tenant, error) {
	tenant, err := admin.CreateTenant(ctx, name, path, quota)
	if err != nil {
		return tenant, err
	}
	return tenant, wait.Sleep(ctx, volume.LeaseTerm+volume.LeaseMargin)
}

func newTenantListCommand(global *globalOptions, parentName string) *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the tenants with their usage and quotas", Example: "  kivo " + parentName + " list", Args: cobra.NoArgs,
	}
	return setTenantAction(global, command, func(ctx context.Context, admin *client.Client, _ []string) ([]client.Tenant, error) {
		return admin.ListTenants(ctx)
	})
}

// findActiveTenant returns the ID of the tenant with name, for a new certificate.
func findActiveTenant(command *cobra.Command, global *globalOptions, name string) (id volume.TenantID, _ error) {
	err := runWithSession(command, global, func(admin *client.Client) error {
		tenant, err := admin.FindTenant(command.Context(), name)
		if id = volume.TenantID(tenant.ID); err == nil && !tenant.IsActive() {
			return fmt.Errorf("tenant %q is in state %s: expected active", name, tenant.State)
		}
		return err
	})
	return id, err
}
