package mount

import (
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/namespace"
)

// addClearing makes change clear the set-ID bits for the caller of the request. It reports whether inode is known to have such bits.
func (handler *handler) addClearing(inode client.Inode, change *client.AttributeChange) (hasPrivileges bool) {
	mode, _ := handler.cache.getModeAndParent(inode)
	change.ClearsPrivileges = true
	if mode&(syscall.S_ISGID|syscall.S_IXGRP) == syscall.S_ISGID {
		// This bit grants nothing, so the last known group decides.
		latest, _ := handler.cache.getPermissions(inode)
		status := readThreadStatus(handler.prefix.Header.Pid)
		isGroupMember := slices.Contains(append(status.getGroups(), handler.prefix.Header.Gid), latest.gid)
		change.ClearsSetGroupID = status != "" && !isGroupMember && !status.hasCapability(unix.CAP_FSETID)
	}
	return change.ClearsSetGroupID || namespace.ClearPrivileges(mode) != mode
}

// clearPrivileges precedes an unprivileged write or truncation, whose commit then clears the set-ID bits that the file has at that time.
// Bits that the kernel knows are cleared at once, because it would keep reporting them.
func (handler *handler) clearPrivileges(inode client.Inode) error {
	if change := (client.AttributeChange{IsBufferable: true}); handler.addClearing(inode, &change) {
		attributes, err := handler.inodes.SetAttributes(handler.ctx, handler.aliases.getInode(inode), change)
		if err != nil {
			return err
		}
		handler.cache.replaceMode(inode, attributes.Mode)
	}
	handler.ctx = client.WithoutPrivileges(handler.ctx)
	return nil
}

// addEmptyChown makes change clear the set-ID bits if there are any, since only then must the caller own the file.
func (handler *handler) addEmptyChown(inode client.Inode, change *client.AttributeChange) error {
	current, err := handler.inodes.GetPermissions(handler.ctx, handler.aliases.getInode(inode))
	if err == nil && !current.IsDirectory() {
		change.ClearsPrivileges = handler.addClearing(inode, change) || namespace.ClearPrivileges(current.Mode) != current.Mode
	}
	return err
}
