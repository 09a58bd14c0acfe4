package volume

// RecordsChangesAtPrepare reports whether the changes of a transaction across shards have their position in the change log at its prepare.
// Otherwise they have it at the resolution, which can follow the changes of later calls.
func (version ClusterVersion) RecordsChangesAtPrepare() bool { return version >= ClusterVersion5 }
