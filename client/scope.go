package client

import "syscall"

// checkWritableScope fails with EROFS if the client's certificate is read-only. The nodes would refuse the change too.
func (inodes *InodeClient) checkWritableScope() error {
	if !inodes.scope.CanWrite {
		return syscall.EROFS
	}
	return nil
}

// GetRoot returns the directory at which paths start: the root of the certificate's tenant, or otherwise [RootInode].
func (inodes *InodeClient) GetRoot() Inode { return Inode(inodes.router.Session().GetRoot()) }
