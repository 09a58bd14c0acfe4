# A lost overwrite kept the new mtime

An independent test of programs found it. The daemon died between the last `write` of `cp -a` and its `futimens`. `close` failed, but the old content now had
the source's mtime, so `cp -au`, `rsync -a` and `kivo sync` skipped the file. An `fchmod` would likewise have opened the old content to the readers of the new one.

- **Cause.** SETATTR names no descriptor, so it was never checked against a descriptor's loss.
- **Invariant.** A change of attributes that may describe a descriptor's writes fails if those are lost.
- **Fix.** `selectWriter` picks a writable descriptor of the file for `fchmod`, `fchown` and each explicit mtime. The client checks it under the lock that records losses,
  so a loss during the wait for a lease counts too, and so does one for lack of space. A later descriptor with `O_TRUNC` has replaced the content, and lifts the refusal.
- **What remains.** While the descriptor with the loss is open, these calls also fail through other descriptors of the file on that mount. `touch`, and `chmod` or `chown` by path, work.
- **Tests.** `programs/lost_overwrite_keeps_new_mtime`, `TestAttributesDoNotFollowLostWrites`.
- **Cost.** No round trip. A `chmod` or `chown` of a file that is open for writing reads the caller's system call from `/proc`. A refusal waits 100 ms for a pending RELEASE.
