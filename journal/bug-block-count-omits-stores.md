# `tar --sparse` archived zeros for a mapped file

Independent tests of clients and of programs found it. A program sized a file with `ftruncate`, and stored records through a mapping. `st_blocks` stayed 0 until
their write-back, from which GNU tar concluded that the file is one hole.

- **Cause.** `SEEK_HOLE` allowed for stores that only the kernel has, and `stat` did not.
- **Invariant.** No call shows a hole in a file whose pages may be dirty.
- **Fix.** `encodeAttributes` counts the whole size from the request of a mapping lease until the client has its stores. That request first expires the kernel's attributes.
- **Tests.** `mount/sparse_tar_archives_zeros_for_mapped_stores`, `TestBlockCountIncludesStores`. The script accepts tar's "file changed as we read it": its read
  writes the stores back, which sets the times. Version 4 gives plain `tar` the same warning.
- **Cost.** At most one notification per acquisition of a mapping lease. `du` counts the holes of such a file on that mount meanwhile.
