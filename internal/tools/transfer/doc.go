// Package transfer copies, synchronizes and removes trees in parallel, with many small files in each commit.
//
// A run keeps no state of its own, apart from the markers of keep_existing.go. A file gets its name only when it is complete and has its
// modification time, so a file whose size and time match the source is done. Running a
// synchronization again therefore both resumes it and catches up.
//
// # Paths that are accessed by system calls
//
// A path inside a mount is accessed by parallel system calls instead of batches, with a notice, in these cases. Results are the same,
// but each directory then takes a few round trips per file.
//
//   - The caller can read no configuration and key of that cluster.
//   - Another file system is mounted below the path.
//   - The command changes the path, and any process holds a lock on that mount at its start. If that lock is lost, the changes then
//     fail.
//   - The mount refuses the readers of a file that lost writes before its first save.
//   - User IDs are mapped, or the mount belongs to a user other than root and the caller.
//
// # Refused operands
//
// These are refused before anything changes, and so is a command whose check for them meets an error:
//
//   - A missing source or rm operand, a missing parent of the destination, and two sources of one name.
//   - A copy of a file onto itself or of a tree into itself, also through two mounts, and a SOURCE that is a symbolic link to the file
//     that it would replace.
//   - A destination that is a special file of another type than its source, such as /dev/null. For cp also a special file as SOURCE
//     without -r.
//   - cp FILE LINK without -T, if LINK is a symbolic link to anything but a directory, such as /dev/stdout.
//   - sync of a SOURCE that is a dangling or looping symbolic link. cp -r copies the link itself.
//   - Removing ., .., or the root of the volume or of a mount.
//   - A change in a read-only mount.
//   - sync --delete whose source is inside the destination, also through a mount of a subdirectory or of a tenant.
//   - A destination inside a repository, and a repository, key or archive inside a destination that --delete or --replace would empty.
//   - sync --delete shop plugins if plugins/shop exists and shop/shop does not, since rsync would mean plugins/shop. Write shop/ to
//     confirm.
//
// # Concurrent changes
//
// Each change in the volume commits only if the names from the operand down to it still hold the directories that the run found. A
// directory that is moved out of the tree therefore keeps what it has then: rm skips it, and a copy into it fails. A source directory
// that is moved or replaced before its listing is complete fails too, and its copy stays as it is. By system calls, a directory that
// is already open is not checked again, as with rm(1).
//
// If a symbolic link in the path of a source changes, the run keeps copying the directory that it found first. From then on a
// directory fails if it lacks a name that its path has now. sync --delete removes no extra entries, and fails each directory that has
// some. Run it again.
//
// A source file that changes while it is read is read again, three times in all. If it has only grown by then, as a log does, the copy
// has the size at which that attempt reached its end; a further read confirms that those bytes are unchanged. Otherwise the path
// fails, and the destination keeps its old file.
//
// A hard link fails if the name by which its file was being copied is replaced, or if a local file changes between the visits of two
// of its names. The CSI driver's attributes trusted.kivo.csi.* are neither copied nor removed.
//
// A change more than 4,096 directories deep fails with ELOOP. Remove such a tree with rm -r on a mount.
package transfer
