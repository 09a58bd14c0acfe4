# Collection removed unlinked inodes that were still open

- Found by: independent tests of the mount and of data loss.
- Symptom: `fstat` of an unlinked FIFO, directory or `O_PATH` descriptor failed with `ESTALE` after 10 to 15 s.
- Cause: only regular files with a FUSE handle were reported as open.
- Fix: the mount also reports open directories, and each FIFO until the kernel forgets it. The supervisor's table keeps both for the next daemon.
- Test: `mount/unlinked_open_fifo_becomes_stale`, also with `--restart`.
- Cost (reasoned): the inode record of a FIFO that another mount unlinks stays while this kernel caches it.
- `O_PATH` descriptors needed [another fix](bug-path-descriptor-collected.md).
