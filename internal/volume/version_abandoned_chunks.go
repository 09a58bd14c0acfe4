package volume

// MaxAbandonedChunkCount bounds Write.abandoned_chunks.
const MaxAbandonedChunkCount = 4096

// HasAbandonedChunks reports whether a Write can give chunks that its session will never commit to collection.
func (version ClusterVersion) HasAbandonedChunks() bool { return version >= ClusterVersion5 }
