# A change after `fchmod` deadlocked with another mount

An independent test of the clients found that `fchmod` and then `fsetxattr` on an `O_RDWR` descriptor never returned beside another mount's append.

- **Cause.** The fix for [stores after a truncation](bug-store-after-truncation.md) kept the write lease until the supervisor had had the inode's lock. The next call took
  that lock first, and waited for the mount that waited for the lease.
- **Fix.** No lease waits for the inode's lock without a bound. A change of names or extended attributes proves that the lock was free, and releases the lease. For any other
  holder the wait ends once the first caller has slept for 0.1 s with no page locked, or after 1 s of that if `/proc` hides it, and after 10 s in any case.
- **Superseded.** On a starved host, the 0.1 s [let a caller erase another mount's append](unfinished-truncations.md).
- **Test.** The script `size_pin_deadlocks_next_lock_holder`.
- **Cost.** None.
