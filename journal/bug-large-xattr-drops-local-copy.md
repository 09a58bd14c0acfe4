# A large extended attribute kept a file from a local copy

- **Found by** an independent test of the manual's procedures.
- **How it showed.** `kivo backup restore --to-local` and `kivo sync` to ext4 left out a file with over 4 KiB of extended attributes, in every run. The manual promises its content.
- **Cause.** Only `ENOTSUP` counted as a refusal of an attribute. ext4 answers `ENOSPC`.
- **Fix.** On a local file system, `ENOSPC`, `E2BIG` and `ERANGE` count too. The file is copied, and its path still fails.
- **Test.** `operator/local_restore_omits_file_with_large_xattr`.
- **Cost.** Not timed. On a full local disk, a copy can lack its attributes; its path then fails.
