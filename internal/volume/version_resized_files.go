package volume

// MarksResizedFiles reports whether a Write sets Attributes.is_resized.
func (version ClusterVersion) MarksResizedFiles() bool { return version >= ClusterVersion4 }
