# Collection removed unlinked inodes that were still open

- Found by: independent tests of the mount and of data loss.
- Symptom: `fstat` of an unlinked FIFO, directory or `O_PATH` descriptor failed with `ESTALE` after 10 to 15 s.
- Cause: only regular files with a FUSE handle were reported as open.
- Fix: the mount also reports open directories, and each FIFO until the kernel forgets it. The supervisor's table keeps both for the next daemon.
- Test: `mount/unlinked_open_fifo_becomes_stale`, also with `--restart`.
- Cost (reasoned): the inode record of a FIFO that another mount unlinks stays while this kernel caches it.
- Open: `mount/unlinked_path_descriptor_becomes_stale`. `do_dentry_open` sends no request for `O_PATH`, so the daemon cannot tell such a file from
  one that the kernel merely caches. Retaining all of those would keep their space without bound. Answering from the kernel's copy would turn the error into
  an outdated size. A fix would send each round's candidates to every mount, which evicts their entries and reports the nodes that remain; that was not attempted.
