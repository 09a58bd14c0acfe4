package volume

// HasAccessControl reports whether the logs have revocations, tenants and quotas, and the callers of sessions.
func (version ClusterVersion) HasAccessControl() bool { return version >= ClusterVersion4 }
