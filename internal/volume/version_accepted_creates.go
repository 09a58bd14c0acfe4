package volume

// HasAcceptedCreates reports whether a replica may answer a create before its commit. Apply then keeps tombstones of removed names.
func (version ClusterVersion) HasAcceptedCreates() bool { return version >= ClusterVersion4 }

// RestoresLostCreates reports whether apply restores a lost create, or marks its name. Only clients of version 4 ask for that.
func (version ClusterVersion) RestoresLostCreates() bool { return version == ClusterVersion4 }

// ChecksRemovalsByDirectory reports whether an accepted create that tombstones do not cover is refused only after a removal in its directory.
func (version ClusterVersion) ChecksRemovalsByDirectory() bool { return version >= ClusterVersion5 }
