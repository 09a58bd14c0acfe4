package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/workers"
)

const (
	// tenantDirectory is the number of no inode. Its entries are the tenants.
	tenantDirectory client.Inode = 0
	// maxConcurrentTenantCount bounds the tenants that a restore creates at a time.
	maxConcurrentTenantCount = 32
)

// exportTenants replaces the rows of the tenants. Snapshots lack those, so it takes the current ones whose roots the snapshot has.
func (e *exporter) exportTenants(ctx context.Context, connection *client.Client) error {
	tenants, err := connection.ListTenants(ctx)
	if err != nil {
		return fmt.Errorf("list the tenants: %w", err)
	}
	if err := e.deleteRows(ctx, tenantDirectory, kindInode, kindCount); err != nil {
		return err
	}
	tasks := e.workers.NewGroup()
	for _, tenant := range tenants {
		if tenant.IsActive() || tenant.State == "assigning" {
			tasks.Run(func() error { return e.exportTenant(ctx, tenant) })
		}
	}
	return tasks.Wait()
}

func (e *exporter) exportTenant(ctx context.Context, tenant client.Tenant) error {
	key := makeEntryKey(tenantDirectory, tenant.Name)
	root, rootPath, err := e.snapshot.Resolve(ctx, tenant.Path)
	if err != nil || root.Inode != tenant.Root {
		// It has been moved or created since the snapshot.
		described, err := e.snapshot.DescribeInodes(ctx, []client.Inode{tenant.Root})
		if err != nil || described[0] == nil {
			return err
		}
		if rootPath, err = findPath(ctx, e.snapshot, tenant.Root); err != nil {
			return fmt.Errorf("find the path of tenant %q: %w", tenant.Name, err)
		}
		if rootPath = cmp.Or(rootPath, "/"); !strings.HasPrefix(rootPath, "/") {
			return e.writer.addRecords(ctx, e.newDamagedRecord(key, fmt.Sprintf("no path leads to its root, inode %d", tenant.Root)))
		}
	}
	stored := &backuppb.Tenant{Path: []byte(rootPath), SizeLimit: tenant.Quota.Size, FileLimit: tenant.Quota.FileCount}
	return e.writer.addRecords(ctx, keyedRecord{key, &backuppb.Record{Tenant: stored}})
}

// formatTenantPath stands for the path of a tenant whose record has damage.
func formatTenantPath(name string) string { return "<tenant " + name + ">" }

// RestoreTenants creates each tenant of the backup on its restored tree, unless the cluster has one of that name.
// It calls onFailure concurrently, for each that it cannot create.
func (reader *Reader) RestoreTenants(ctx context.Context, connection *client.Client, onFailure func(rootPath string, err error)) error {
	var records []keyedRecord
	for record, err := range reader.tree.scanKind(ctx, tenantDirectory, kindEntry) {
		if err != nil {
			return fmt.Errorf("the tenants were not restored: %w", err)
		}
		records = append(records, record)
	}
	if len(records) == 0 {
		return nil
	}
	existing, err := connection.ListTenants(ctx)
	if err != nil {
		return fmt.Errorf("the backup's %d tenants were not restored, which needs an admin certificate: %w", len(records), err)
	}
	tasks := workers.NewPool(maxConcurrentTenantCount).NewGroup()
	for _, record := range records {
		name, rootPath := record.getName(), string(record.Tenant.GetPath())
		index, isFound := slices.BinarySearchFunc(existing, name, func(tenant client.Tenant, name string) int { return strings.Compare(tenant.Name, name) })
		if isFound && existing[index].IsActive() {
			continue
		}
		if record.Damage != "" {
			onFailure(formatTenantPath(name), volumeDamageError(record.Damage))
			continue
		}
		tasks.Run(func() error {
			quota := client.Quota{Size: record.Tenant.GetSizeLimit(), FileCount: record.Tenant.GetFileLimit()}
			if _, err := connection.CreateTenant(ctx, name, rootPath, quota); err != nil {
				onFailure(rootPath, fmt.Errorf("create tenant %q: %w", name, err))
			}
			return nil
		})
	}
	return tasks.Wait()
}
