package volume

// HasSoleWriters reports whether a client can exclude other sessions from a file, in order to read its unsaved appends.
func (version ClusterVersion) HasSoleWriters() bool { return version >= ClusterVersion4 }
