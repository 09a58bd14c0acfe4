package volume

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
