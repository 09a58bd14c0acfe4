package client

import "syscall"

// checkWritableScope fails with EROFS if the client's certificate is read-only. The nodes would refuse the change too.
func (inodes *InodeClient) checkWritableScope() error {
	if !inodes.scope.CanWrite {
		return syscall.EROFS
	}
	return nil
}
