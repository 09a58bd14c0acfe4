package volume

// HasObservedIndexes reports whether apply blocks an operation that would destroy a change which is later than its Operation.observed_index.
func (version ClusterVersion) HasObservedIndexes() bool { return version >= ClusterVersion5 }
