# An older descriptor missed a save

`kivo verify compare` and an independent test found that a descriptor of a file without a read lease returned the previous content: `read` for 0.4 s,
`sendfile` and mappings for 2 s. An independent test of the mount found that io_uring and AIO never saw another mount's append. Nor did `sendfile` or a mapping.

- **Cause.** Reads used attributes that were up to 500 ms old, and pages were filled without a lease. A recall dropped pages, but left the kernel's size,
  beyond which `filemap_splice_read`, `filemap_fault` and `fuse_direct_IO` send no request.
- **Fix.** Every read uses a current query. A file that is open for reading is watched: the mount gets a lease despite the cool-down, and acknowledges a recall only
  when it has the next lease, has dropped the pages and has raised the size. Changes in between wait for that acknowledgement. The answer to a watch
  does not wait for the release, since two mounts would wait for each other; it is never cached, and fills wait for the release.
- **Rejected (reasoned).** Polling only shortens the window. Direct I/O for every reader helps neither `sendfile` nor mappings, and pins the buffers of more reads.
- **Open (reasoned).** A recall cannot wait for a fill, which may wait for that save. It drops the other pages, and the fill reads again, but the size is raised only
  afterwards. A watch that takes over 1 s, or follows a lost lease, is repeated in the background.
- **Test.** `TestOlderDescriptorsMissNoSave` and `TestReadWithoutALeaseMissesNoSave`, which replace tests that allowed 500 ms and 3 s. The scripts `older_descriptor_misses_save` and
  `async_read_misses_extension`. `kivo verify compare` no longer repeats a differing read.
- **Cost (reasoned).** A change of a file that another region has open for reading waits for one more round trip, and adds a log entry. It waits up to 3 s for a dead reader.
  An `open` for reading of a file without a lease takes a round trip, and so does each read through the Go API's `Handle`.
