# A pin missed what was moved in from another shard

- **Found by** an independent test of leases.
- **Symptom.** A file or directory that was renamed into a pinned directory stayed unpinned at the hub.
- **Cause.** An inode follows a parent in another shard only through its own record, and only `mkdir` made one.
- **Fix.** A shard's leader scans each pinned subtree once, and watches later changes of its names. It reports the inodes of other shards, which add the record.
- **Rejected by reasoning.** A record for every move between shards: spools would fill the table, pinned or not.
- **Test.** `regression/leases/pin_misses_moved_in_directory.py`, which moves inodes in before and after the pin.
- **Cost** (reasoned). Each new leader reads the entries of its pinned subtrees, 4,096 per round, so a pin reaches such inodes late in a large tree.
  They count toward the limit on records, at which further ones stay unpinned.
