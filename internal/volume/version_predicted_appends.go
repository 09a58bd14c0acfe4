package volume

// AllowsPredictedAppends reports whether a client may fence a file in order to read its unsaved appends.
// In earlier versions that fence would keep a log from being renamed.
func (version ClusterVersion) AllowsPredictedAppends() bool { return version >= ClusterVersion4 }
