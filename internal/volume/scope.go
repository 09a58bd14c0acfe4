package volume

import (
	"fmt"
	"regexp"
)

// TenantID is the label of a tenant's inodes. It is random, and 0 is no tenant.
type TenantID uint64

// Scope is what the holder of a certificate may do with files. The zero Scope permits nothing.
type Scope struct {
	CanRead, CanWrite bool
	// Tenant, unless 0, confines the holder to the inodes with this label.
	Tenant TenantID
}

// IsUnrestricted reports whether the scope permits every change of the whole volume.
func (scope Scope) IsUnrestricted() bool { return scope == Scope{CanRead: true, CanWrite: true} }

// MaxTenantCount bounds the tenants of a volume.
const MaxTenantCount = 10000

// MaxQuota bounds each limit of a tenant.
const MaxQuota = 1 << 60

// CheckTenantName returns an error unless name can be that of a tenant.
func CheckTenantName(name string) error {
	if !tenantNamePattern.MatchString(name) {
		return fmt.Errorf("tenant name %q is invalid: expected 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

var tenantNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// Range returns the delegated range that inode is from.
func (inode InodeID) Range() uint32 { return uint32(inode >> counterBits) }
