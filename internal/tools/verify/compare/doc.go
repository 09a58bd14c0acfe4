// Package compare runs seeded random programs on several mounts and on a local
// directory, one call at a time, and requires the same results from both.
//
// # Calls
//
// The calls are open, write, pwrite, fallocate, reads by read, mmap and sendfile, stat, listings, changes of size, mode, owner, mtime
// and extended attributes by path and by descriptor, rename, link, unlink, mkdir, rmdir, flock, OFD locks, fsync and close. An mtime
// is compared exactly if the program set it, and otherwise only as recent. These cases are left open by the promises:
//
// Another mount has not yet saved (the program):
//
//   - A change that this read or stat would show: Requires only success.
//   - An fchmod, fchown or fsetxattr that decides whether this call succeeds: Calls fsync there first.
//   - A create without O_EXCL, and this call has a path: Calls fsync on its directory first, unless this is an rmdir or a create of
//     that name by root.
//   - An append, and this call appends too: The same, unless both orders give the same content.
//
// An fstat precedes only a change of attributes by an unprivileged owner, which Linux decides from attributes that it does not
// refresh.
package compare
