package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// tenantPollInterval is the period at which a call checks whether the shards have followed its change.
const tenantPollInterval = 200 * time.Millisecond

// Quota has the limits of a tenant. 0 is no limit.
type Quota struct {
	// Size bounds the sum of the sizes of the regular files, in bytes, and FileCount the inodes of any type.
	Size, FileCount uint64
}

// QuotaChange has the limits that ChangeQuota sets. A nil one stays, and 0 is no limit.
type QuotaChange struct{ Size, FileCount *uint64 }

// Apply returns quota after the change.
func (change QuotaChange) Apply(quota Quota) Quota {
	return Quota{Size: *cmp.Or(change.Size, &quota.Size), FileCount: *cmp.Or(change.FileCount, &quota.FileCount)}
}

// Tenant is a tree with its own usage, quota and certificates. The methods that manage tenants need an admin certificate.
type Tenant struct {
	Name string
	// ID is what the tenant's certificates name. A new tenant of the same name has another.
	ID   uint64
	Root Inode
	// Path is the current path of Root.
	Path string
	// State is assigning, active, deleting or failed. Failure is the cause of the last.
	State, Failure string
	Quota          Quota
	// UsedSize and UsedFileCount are what Quota limits. They include unlinked files that are not collected yet.
	UsedSize, UsedFileCount uint64
}

// IsActive reports whether the whole tree belongs to the tenant, so that its certificates and its quota apply.
func (tenant Tenant) IsActive() bool { return tenant.State == "active" }

func decodeTenant(record *controlpb.TenantRecord) Tenant {
	return Tenant{
		Name: record.Name, ID: record.Id, Root: Inode(record.Root), Path: string(record.Details.GetPath()),
		State: strings.ToLower(strings.TrimPrefix(record.State.String(), "TENANT_STATE_")), Failure: record.Failure,
		Quota:    Quota{Size: record.Quota.GetByteLimit(), FileCount: record.Quota.GetInodeLimit()},
		UsedSize: record.Details.GetByteCount(), UsedFileCount: record.Details.GetInodeCount(),
	}
}

func (quota Quota) encode() *controlpb.Quota {
	return &controlpb.Quota{ByteLimit: quota.Size, InodeLimit: quota.FileCount}
}

// refusalError is a change that the cluster has refused, with the reason as its text.
type refusalError struct {
	errno syscall.Errno
	cause error
}

func (err refusalError) Error() string { return err.cause.Error() }
func (err refusalError) Unwrap() error { return err.errno }

// callAccessAdmin fails with EINVAL if the cluster refuses request.
func callAccessAdmin[Request any](
	ctx context.Context, client *Client, request Request,
	method func(controlpb.AccessAdminClient, context.Context, Request, ...grpc.CallOption) (*controlpb.AccessRegistry, error),
) ([]*controlpb.TenantRecord, error) {
	registry, err := callAnyRegion(ctx, client.inodes, clustermap.GetControlNode,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*controlpb.AccessRegistry, error) {
			registry, err := method(controlpb.NewAccessAdminClient(connection), ctx, request)
			if status.Code(err) == codes.Unimplemented {
				err = status.Error(codes.FailedPrecondition, "the build of a node has no tenants: upgrade every node")
			}
			return registry, err
		})
	if refusal, isCaused := errors.AsType[*causeError](err); isCaused && (refusal.errno == syscall.EOPNOTSUPP || refusal.errno == syscall.EINVAL) {
		err = refusalError{syscall.EINVAL, refusal.cause}
	}
	return registry.GetTenants(), err
}

// ListTenants returns the tenants in order of name, with their usage as of a moment ago. A cluster of version 3 fails it with EINVAL.
func (client *Client) ListTenants(ctx context.Context) ([]Tenant, error) {
	records, err := callAccessAdmin(ctx, client, &controlpb.ListAccessRequest{IncludesDetails: true}, controlpb.AccessAdminClient.ListAccess)
	tenants := make([]Tenant, len(records))
	for index, record := range records {
		tenants[index] = decodeTenant(record)
	}
	return tenants, err
}

func (client *Client) findTenant(ctx context.Context, description string, isMatch func(*controlpb.TenantRecord) bool) (Tenant, error) {
	records, err := callAccessAdmin(ctx, client, &controlpb.ListAccessRequest{}, controlpb.AccessAdminClient.ListAccess)
	if index := slices.IndexFunc(records, isMatch); index >= 0 {
		return decodeTenant(records[index]), nil
	}
	return Tenant{}, cmp.Or(err, error(refusalError{syscall.ENOENT, fmt.Errorf("no tenant has %s", description)}))
}

// FindTenant returns the tenant with name, without its path and usage. Its error matches [fs.ErrNotExist] if there is none.
func (client *Client) FindTenant(ctx context.Context, name string) (Tenant, error) {
	return client.findTenant(ctx, fmt.Sprintf("the name %q", name), func(record *controlpb.TenantRecord) bool { return record.Name == name })
}

// FindTenantByRoot is FindTenant for the tenant whose root is directory.
func (client *Client) FindTenantByRoot(ctx context.Context, directory Inode) (Tenant, error) {
	return client.findTenant(ctx, "that directory as its root", func(record *controlpb.TenantRecord) bool { return Inode(record.Root) == directory })
}

// CreateTenant makes the directory at path a tenant, and returns once every inode below it belongs to that. The tree stays in use.
// A tenant with the same name and directory is kept, with each limit that is 0 in quota. If ctx ends first, the cluster goes on.
func (client *Client) CreateTenant(ctx context.Context, name, path string, quota Quota) (Tenant, error) {
	if err := volume.CheckTenantName(name); err != nil {
		return Tenant{}, refusalError{syscall.EINVAL, err}
	}
	root, err := client.Resolve(ctx, path)
	if err == nil && !root.IsDirectory() {
		err = &fs.PathError{Op: "create tenant", Path: path, Err: syscall.ENOTDIR}
	}
	if err != nil {
		return Tenant{}, err
	}
	requested := &controlpb.TenantRecord{Id: max(rand.Uint64(), 1), Name: name, Root: uint64(root.Inode), Quota: quota.encode()}
	change := &controlpb.AccessChange{Kind: &controlpb.AccessChange_CreateTenant{CreateTenant: requested}}
	records, err := callAccessAdmin(ctx, client, change, controlpb.AccessAdminClient.ChangeAccess)
	index := slices.IndexFunc(records, func(record *controlpb.TenantRecord) bool { return record.Name == name })
	if index < 0 {
		return Tenant{}, cmp.Or(err, error(syscall.EIO))
	}
	created := decodeTenant(records[index])
	var limits QuotaChange
	if quota.Size != 0 {
		limits.Size = &quota.Size
	}
	if quota.FileCount != 0 {
		limits.FileCount = &quota.FileCount
	}
	if limits.Apply(created.Quota) != created.Quota {
		return client.ChangeQuota(ctx, created, limits)
	}
	return client.waitForTenant(ctx, created)
}

// SetQuota replaces the quota of tenant, and returns once every shard enforces it. A limit may be below the usage.
func (client *Client) SetQuota(ctx context.Context, tenant Tenant, quota Quota) (Tenant, error) {
	return client.ChangeQuota(ctx, tenant, QuotaChange{Size: &quota.Size, FileCount: &quota.FileCount})
}

// ChangeQuota is SetQuota for the limits in limits. It keeps the others, also if another call changes them meanwhile.
func (client *Client) ChangeQuota(ctx context.Context, tenant Tenant, limits QuotaChange) (Tenant, error) {
	// A log of version 4 sets both limits.
	requested := &controlpb.TenantRecord{Id: tenant.ID, Quota: limits.Apply(tenant.Quota).encode()}
	change := &controlpb.AccessChange{
		Kind: &controlpb.AccessChange_SetQuota{SetQuota: requested}, KeepsByteLimit: limits.Size == nil, KeepsInodeLimit: limits.FileCount == nil,
	}
	if _, err := callAccessAdmin(ctx, client, change, controlpb.AccessAdminClient.ChangeAccess); err != nil {
		return Tenant{}, err
	}
	return client.waitForTenant(ctx, tenant)
}

// DeleteTenant ends the tenant's sessions and its quota, and makes its certificates useless for good. Its files stay.
func (client *Client) DeleteTenant(ctx context.Context, tenant Tenant) error {
	change := &controlpb.AccessChange{Kind: &controlpb.AccessChange_DeleteTenant{DeleteTenant: tenant.ID}}
	if _, err := callAccessAdmin(ctx, client, change, controlpb.AccessAdminClient.ChangeAccess); err != nil {
		return err
	}
	_, err := client.pollTenant(ctx, tenant.ID, func(record *controlpb.TenantRecord) bool { return record == nil })
	return err
}

// waitForTenant returns once the tenant is active with its quota, or will never be.
func (client *Client) waitForTenant(ctx context.Context, tenant Tenant) (Tenant, error) {
	record, err := client.pollTenant(ctx, tenant.ID, func(record *controlpb.TenantRecord) bool {
		return record == nil || record.State == controlpb.TenantState_TENANT_STATE_FAILED ||
			record.State == controlpb.TenantState_TENANT_STATE_ACTIVE && record.Details.GetIsQuotaApplied()
	})
	switch {
	case err != nil:
		return Tenant{}, err
	case record == nil:
		return Tenant{}, refusalError{syscall.ENOENT, fmt.Errorf("tenant %q was deleted meanwhile", tenant.Name)}
	case record.Failure != "":
		refusal := refusalError{syscall.EINVAL, fmt.Errorf("tenant %q was not created: %s", tenant.Name, record.Failure)}
		return Tenant{}, errors.Join(refusal, client.DeleteTenant(ctx, tenant))
	}
	return decodeTenant(record), nil
}

// pollTenant returns the record of the tenant with id, or nil if there is none, once isDone is true of that.
func (client *Client) pollTenant(ctx context.Context, id uint64, isDone func(*controlpb.TenantRecord) bool) (*controlpb.TenantRecord, error) {
	for {
		request := &controlpb.ListAccessRequest{IncludesDetails: true, Tenant: id}
		records, err := callAccessAdmin(ctx, client, request, controlpb.AccessAdminClient.ListAccess)
		var record *controlpb.TenantRecord
		if index := slices.IndexFunc(records, func(record *controlpb.TenantRecord) bool { return record.Id == id }); index >= 0 {
			record = records[index]
		}
		if err != nil || isDone(record) {
			return record, err
		}
		if wait.Sleep(ctx, tenantPollInterval) != nil {
			return nil, convertError(ctx.Err())
		}
	}
}
