// Package mount is the FUSE daemon of kivo mount. It translates kernel requests
// into calls of the inode API of package client, and keeps the kernel's caches
// coherent with the client's leases. Node IDs are inode numbers, except for the
// root of the mount.
//
// Permissions are checked by the kernel (default_permissions). The kernel's
// write-back cache stays off, because it ignores sizes that other mounts set;
// the client buffers writes instead.
//
// # Packages
//
// Imports go downward in this list, which the depguard rules of .golangci.yml enforce:
//
//   - mount decodes requests, calls the client, and grants and revokes the kernel's caches.
//   - dentry records the kernel's names, directory positions and aliases; fusedev reads and writes the device.
//   - supervisor outlives the daemon and makes the calls that can block in the kernel; threadinfo reads the state of other
//     processes from /proc; content decides what the kernel may cache of a file; mountapi is the interface
//     for other programs. These four import none of the others.
//
// # Lock order
//
// A thread that holds a lock may wait only for locks further down.
//
// The kernel's locks come first, because a caller holds them until the daemon has replied:
//
//  1. The mount's rename lock, s_vfs_rename_mutex, in a rename between directories.
//  2. The lock of a directory, i_rwsem: exclusive in a change of its names, including the LOOKUP and GETATTR that precede
//     the change; shared in a listing and in the LOOKUP of a name without an entry. A path walk revalidates an entry without it.
//  3. The lock of a file, i_rwsem: exclusive in a write, truncation, fallocate, fsync, link, unlink or change of attributes.
//  4. The locks of pages, in a READ that fills them and a WRITE through the page cache.
//
// A request can then hold these while it waits for the cluster or the supervisor:
//
//  5. openDirectory.mu, lockRefreshes.mu, node.sizeCheck, mappingLease.sizeCheck, node.reloads and directoryWatcher.walkSlot.
//     None is taken under another. Only a watch, for which nothing waits, holds one of directoryWatcher.deepWatchSlots before them.
//  6. node.resizes, and mappingState.writeBacks followed by mappingState.writes.
//
// The rest guard memory:
//
//  7. directoryTable.mu, fileTable.mu and directoryWatcher.mu.
//  8. cacheCore.mu.
//  9. The mutex of each content.Inode.
//  10. openFile.mu, inodeReferenceTable.mu, the mutexes of package dentry, and all others. None is taken under another.
//
// Notifications and the supervisor's system calls run against this order. An entry notification takes lock 2 exclusively and
// a path walk shares it, some calls on an inode take lock 3, and a drop of pages or a raise of the size takes lock 4. A recall
// closes the cycle across mounts: the holder of a kernel lock waits for another mount's change, which waits for this mount's
// acknowledgement. So:
//
//   - While the supervisor runs, only it makes a call that can wait for a kernel lock. A daemon that waited there could not be replaced.
//   - No lock from 7 on is held during such a call.
//   - A request or a recall waits for such a call only if the lock's holder cannot depend on it, until the supervisor reports
//     that the call is blocked, or until a timeout of timing.go.
package mount
