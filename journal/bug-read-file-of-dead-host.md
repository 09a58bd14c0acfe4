# A dead host's synced file cannot be renamed if it was read there

**Since.** Registration was [removed](writer-registration-removed.md) in version 4. Only a pin commits a fence, and the script that was
expected to fail passes.

- **Found by** an independent test of the fixes of lost writes.
- **Symptom.** A program keeps a file open with `O_RDWR` after `fsync`, and `cat` reads it on that mount. The mount is cut off for good. `rename` of the file fails with `EIO` elsewhere, although nothing was lost.
- **Cause (from the code).** A read that fills the page cache while a mappable descriptor is open takes the mapping lease, whose pin keeps the writer registered.
- **No fix was tried.** By reasoning, those pages can be mapped and stored to without another request, so this is the open case of a [mapped file](bug-synced-file-of-dead-host.md).
  Ending the registration would let a file with lost stores take a name. Dropping the pages of an idle lease would shorten the exposure, but not end it.
- **Test.** `mount/synced_and_read_file_of_dead_host_cannot_be_renamed`, expected to fail.
