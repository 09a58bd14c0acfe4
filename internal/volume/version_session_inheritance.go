package volume

// RecordsInheritance reports whether the record of a session can state that it inherits no open inodes.
func (version ClusterVersion) RecordsInheritance() bool { return version >= ClusterVersion5 }
