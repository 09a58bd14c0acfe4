package volume

// HasAncestryChecks reports whether one path check can stand for any number of levels in a shard.
func (version ClusterVersion) HasAncestryChecks() bool { return version >= ClusterVersion5 }
