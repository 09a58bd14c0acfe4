package volume

// HasCommandOrder reports whether the control log refuses an administrative change once one with a higher start index has applied.
func (version ClusterVersion) HasCommandOrder() bool { return version >= ClusterVersion5 }
