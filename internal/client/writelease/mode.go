package writelease

// ExcludesAppenders reports whether another session's append recalls the lease.
func (lease *Lease) ExcludesAppenders() bool { return lease.mode != ModeAppend }
