# `kivo verify` passed while mounts disagreed

- **Found by** an independent checker of histories, which failed on [a bug](bug-mounts-disagree.md) that `kivo verify` had met in its own runs.
- **Cause.** Its audit accepted a refused read of a file that was never saved, unlinked placeholders, and read no temporary file.
- **Fix.** The audit changes nothing and has no excuse. After a fault or a failed call, it starts 30 s after its mount has answered. The check `agreement` then reads every path of the run once
  through every mount, and compares names, content and attributes. During the run, a refused read is excused only for 30 s from the loss or the new session. That now includes a loss whose `open` failed.
- **Tests.** The cases of `agreement` in `TestEachCheckSeparatesValidFromInvalidHistories`, `TestSeparateDirectoriesFail`, and `TestOnlyTheMountThatLostAnUnsavedFileMayRefuseIt`.
  In one run of 150 s each under kills and partitions, `agreement` reported 9 unreadable files on a cluster of version 4, and none with the fix.
- **Cost.** 30 s per run with faults, and a second read of most files.
- **Failed attempt.** The first version read the files of the size registers whole. They are holes of up to 1 TiB, so it reads only their start.
