// Package posix holds the file system rules and limits that clients and shards both apply.
// A change of any result that apply uses needs a new cluster version.
//
// # Permission checks at the commit
//
// The kernel checks permissions on the inodes that it looked up. For a caller without CAP_CHOWN, CAP_DAC_OVERRIDE or CAP_FOWNER, the
// shards repeat these checks at the commit, on the inodes that the call really changes:
//
// Call (repeated check):
//
//   - open of a new file, mkdir, mknod, symlink, link, unlink, rmdir, rename: Write and search permission on each directory. Error:
//     EACCES.
//   - unlink, rmdir, rename in a sticky directory: The caller owns the directory, or the inode that loses the name. Error: EPERM.
//   - rename of a directory to another parent: Write permission on that directory. Error: EACCES.
//   - chmod, chown: The caller owns the inode. Error: EPERM.
//   - setxattr, removexattr: Write permission. Error: EACCES.
//   - open(O_CREAT) that another mount's file wins: The permissions of the access mode on that file. Error: EACCES.
//
// The bulk commands also have the search of each directory below their operand checked at the commit. Otherwise, path search, opens
// and truncation are checked once, during the call, as on a local disk. A hidden caller has only its user and primary group in these
// checks.
package posix
