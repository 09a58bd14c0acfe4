# Three limits of lost locks and mappings that remain

All three are from the project's own record. Nothing here was built; the reasons are from reading.

## A second mount's mapping is refused late (no fix exists)

`fuse_file_mmap` and `fuse_page_mkwrite` (`fs/fuse/file.c`) send no request. The first one that shows a shared writable mapping is a write-back, after `mmap` and
the stores have succeeded. The only error left is `SIGBUS`, or `EIO` from `msync`. The one way to fail `mmap` is decided at `open`, before the daemon can know;
see [mapped pages](mapped-pages.md). A silent mount [no longer causes](bug-invented-lock-conflict.md) a false refusal.

## A failed lookup reports ENOMEM (no better error exists)

`fuse_dentry_revalidate` (`fs/fuse/dir.c`) passes on only `ENOMEM` and `EINTR`. Any other error invalidates the entry, which detaches the mounts below it.
`EINTR` without a signal makes programs retry in a loop. Lookups that a dead daemon had read could be [resumed](bug-lock-wait-at-restart.md) like lock requests,
which was not tried; those without a session must fail.

## What a lost lock refuses (a choice)

No call says which files a lock guards, or which processes rely on it. Refusing fewer writes would let a former holder write, so one lost lock refuses them all.

A file that is opened after the loss can be read. That read returns current data and changes nothing, and the unlock or `close` [reports the loss](bug-unlock-without-writes.md).
Refusing every read is possible, but one idle holder would then stop all programs on the mount; see [what a lock guards](lock-handover.md).
