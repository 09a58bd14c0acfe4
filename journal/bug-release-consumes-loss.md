# The release of a mapping consumed the report of a loss

An independent checker of histories found it. A file was filled through a mapping, and a partition lost the later stores. `close` failed, but the
`rename` of the directory then published half of the file, and the `fsync` of a new descriptor succeeded.

- **Cause.** The release of the mapping lock called `Handle.Sync`, which counts a loss as reported. Its error went only to the log. Each unlock, and each `close` with a lock, did the same.
- **Invariant.** Only a sync that a program has requested reports a loss.
- **Fix.** Those callers use `Handle.Save`, which commits and fails as before, and leaves the loss unsynced. An unlock thus no longer fails for a loss from before its descriptor's open.
- **Test.** `mount/directory_rename_publishes_lost_stores`.
- **Cost.** None.
