# After a scan, renames detached mounts and getcwd stayed wrong

- Found by: two independent tests of limits.
- Symptom: after `stat` of 135,000 files, a mount's own second rename of a directory detached the mounts below it. After 135,000 directories, working directories
  no longer followed other mounts' renames.
- Cause: two LRU tables of 131,072 records evicted directories in use. An evicted node came back with an unknown source, which nothing cleared, so each later
  rename gave it a second node. A restart of the daemon, or a ninth name of a file, did the same.
- Invariant: no table evicts a record of something in use, and a lost record costs a check, not a guarantee.
- Fix: the tables no longer evict on insertion. Positions are evicted after a scan of the directories in use, leaves first. Names are evicted in the background, except
  those of open files and of directories with a position, and those that may have a timeout. An unknown source now has an expiry, and is ruled out like a known one:
  by a mutation in the target's directory after that time, or by a probe of its lock, which the daemon makes in the background. A renamed node is kept for that probe before its eviction.
- Rejected by reasoning: keep every record until `FORGET`. A scan would then grow the daemon with the kernel's inode cache, which another cgroup can pay for.
- Tests: `mount/file_scan_makes_own_rename_detach_mount`. `TestSmallNameLimitsDropNoGuarantee` runs both cases and the checks of node identity on a build with limits of 16
  and 2, and `internal/mount/dentry/history_limits_test.go` has each table. The tester's script with 135,000 directories passed once, in 225 s, and is too long to keep.
- Cost (reasoned): a table exceeds its limit by what is in use, and by the lookups of up to 5 s. A mount above the limit scans `/proc` with at most 0.5% of a processor.
- Left open, by reading: a rename onto a file on which another is mounted detaches that mount instead of failing, if it comes before the probe: within 3 s of a restart
  or of lookups of over 8 of its names, or as the first use of a link after its eviction.
