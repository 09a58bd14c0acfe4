// Package backup copies snapshots of a volume to a repository, and back.
//
// Each backup is the root of a complete rowtree. A run starts from the tree of the previous one, and replaces the rows that
// differ, so no backup depends on another. Most files are embedded in their directory's entry, which keeps a directory's
// files together. Directories, large files and files with several names have rows of their own, under their inode number.
//
// # What a run reads and sends
//
// Situation (it reads):
//
//   - The first backup, or --full: everything. It sends: everything.
//   - The last backup's snapshot exists: the changed inodes, and the listings of their directories. It sends: the changed ranges, and
//     renamed files of up to 1 MiB.
//   - That snapshot was deleted, or the last backup is incomplete: all inodes. It sends: the same.
//   - The last run failed or was killed: all inodes. It sends: what its last checkpoint lacks; it makes one every 10 s.
//
// # Pruning
//
// A prune deletes the objects that no backup needs, and rewrites those that are less than half needed. It frees nothing while the
// directories of a remaining backup are damaged, and nothing of an unfinished backup until the next create.
//
// Any commands may run at once, and may be killed at any moment. A backup stays while a restore or a verification reads it, and for a
// day after such a command was killed. With read-only access that protection is missing, and the command says so.
//
// # Limits
//
//   - Backups in a repository: 10,000.
//   - Memory: The commands keep to 1 GiB, unless GOMEMLIMIT is set, or the following alone exceed about 500 MB.
//   - create: up to 32 bytes for each directory, large file and file with several names, and for each changed inode.
//   - restore: about 100 bytes for each entry of the directories in progress, and 1 KiB for each file whose other names it has yet to
//     reach.
//   - prune: about 10 MB for each TB of the repository.
package backup
