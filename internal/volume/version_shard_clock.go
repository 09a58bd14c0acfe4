package volume

// HasShardClock reports whether a change gets the time of its shard's clock, which follows the times of all earlier entries.
func (version ClusterVersion) HasShardClock() bool { return version >= ClusterVersion5 }
