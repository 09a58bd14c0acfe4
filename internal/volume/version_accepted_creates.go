package volume

// HasAcceptedCreates reports whether a replica may answer a create before its commit. Apply then keeps tombstones of removed names.
func (version ClusterVersion) HasAcceptedCreates() bool { return version >= ClusterVersion4 }
