# After one partition, a mount could never read files that all others read

- **Found by** an independent checker of histories, which version 3 had passed.
- **Symptom.** The returning mount listed files whose `open` failed with `EIO` for good. Some were complete. The same followed the death of a daemon, also during an `open` that then failed.
- **Cause.** The [refusal of a file that was never saved](first-save-rule.md) lived in one client, without an end. So did placeholders.
- **Fix.** Within 30 s of regaining its session, a mount gives the same answer as all others. Placeholders [are deleted](first-write.md). The refusal lasts 20 s from the loss, the start of a session,
  and each failed `close`, `rename` or `link` of the file, since a copy follows those. Turning acceptance off did not fix it: the first script below still failed.
- **Tests.** `mounts_disagree_after_partition`, `written_file_exists_after_faults` and `failed_open_leaves_unreadable_file` in `regression/creates`, and `regression/mount/file_with_content_is_unreadable_after_loss.py`.
  The last one first read at once, because the manual said that only empty files are refused. The manual was wrong, and the script now allows the 30 s.
- **Cost.** No round trip. A later move between bind mounts [is no longer protected](first-write.md#what-stays-open).
