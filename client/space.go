package client

// IsSpaceShort reports whether the volume is nearly full, so that each write waits for its commit and can fail with ENOSPC.
func (inodes *InodeClient) IsSpaceShort() bool { return inodes.writes.IsSpaceShort() }
