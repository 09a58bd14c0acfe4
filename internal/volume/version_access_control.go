package volume

// HasAccessControl reports whether the logs have revocations, tenants and quotas, and the callers of sessions.
func (version ClusterVersion) HasAccessControl() bool { return version >= ClusterVersion4 }

// ExtendsRevocations reports whether the repetition of a revocation can make it cover its certificate's name.
func (version ClusterVersion) ExtendsRevocations() bool { return version >= ClusterVersion5 }

// ChecksAdministrators reports whether the control log refuses a command whose caller is revoked when it applies.
func (version ClusterVersion) ChecksAdministrators() bool { return version >= ClusterVersion5 }
