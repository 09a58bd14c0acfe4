# An upload with one copy blocked its file

- **Found by** an independent test of file data.
- **Symptom.** With a region down and a survivor's file system nearly full, saves, reads and `unlink` of the files of that moment hung until space returned.
- **Cause.** Recovery could only copy such a chunk, under the limits of repair, and never refuse it. Metadata may use more space than repair, so its Write had been logged.
- **Fix.** That copy may use as much of the file system as metadata, and is not throttled. If it still fits nowhere, two refusals roll the upload back.
- **Test.** `single_copy_upload_blocks_file`.
- **Cost** (reasoned). Half of the reserve of compaction can be used up.
- **Remains.** With a region down and no space even for metadata, the upload waits. The two stores cannot tell whether the absent region acknowledged it. If it did, a rollback loses a saved write.
  If it did not, a confirmation replaces saved content by data with one copy. `single_copy_upload_waits_on_full_disk` is expected to fail.
