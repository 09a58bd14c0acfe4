package volume

// ChecksGroupInheritance reports whether a directory's shard verifies the group that a new inode of another shard has inherited.
func (version ClusterVersion) ChecksGroupInheritance() bool { return version >= ClusterVersion5 }
