# Which incomplete files cannot be read

This is the rule of version 4. Version 5 [bounds it in time](bug-mounts-disagree.md).

**Problem.** PHP and Python copy a file after any error of its `rename`, and so replace a saved file with one that lost writes. The mount refused the open of the process that it
took for the copier, by process ID, start time, `O_EXCL` and a timer of a minute. It missed moves between bind mounts and renames that died with the daemon,
and hid saved bytes from every caller without a process ID.

**Rule.** A file that lost writes before its first save cannot be opened read-only on that mount. Saved bytes always can. No process or time is involved.

The difficulty is to know that nobody has saved the file. A prototype kept one bit for each descriptor, and so kept refusing after another descriptor or mount had saved it.

| Evidence of another mount's save | Result (reasoned) |
|---|---|
| The mark is gone | Only a truncation to 0 removes it |
| The content version has changed since the mark | It misses a save before the mark, which is the usual cause of the loss |
| The size exceeds what this mount wrote | It misses an overwrite |
| The inode's fences name another session | Chosen. It stores nothing new. It errs towards reading: a `chmod` or a background commit of another session ends the refusal too |

The client tracks saves of its own, per file, and the mount copies one number to the slot for its next daemon. `fsync`, `close`, an `O_SYNC` write, `rename` and `link` count as saves.
The first version left out the last two. By reading, a daemon's death between `rename` and `close` would then have hidden a complete, published file.

**Lost.** A program that ignores `close` can still copy a file that had saved content, such as a rewritten draft, or one that another mount reads. NFS allows the same.
The scripts of directory moves now use files that were never saved.
