# `mkdir` inherited a group that had been replaced

- Found by: an independent test of changes of names.
- Symptom: after `chown` of a set-group-ID directory had returned and a listing was empty, a subdirectory appeared with the old group.
  A partition of 5 s had delayed its `mkdir`.
- Cause: the client copies the group if the new directory goes to another shard, and nothing checked the copy.
- Invariant: every value that a plan copies from an inode is a precondition in that inode's shard.
- Fix: the transaction states what it has inherited, which can be nothing. The parent's shard compares that at its prepare, and the client plans
  again after `EAGAIN`. This needs cluster version 5, and a client that knows it.
- The other values of a plan: names, the sticky bit, ancestors and the tenant were preconditions already. A file type and a link count of 0 never
  change. The placement counters decide only a shard.
- Tests: `history/mkdir_inherits_revoked_group`, and `TestMkdirInOtherShardInheritsTheGroupThatApplyMeets`, which also sets and clears the bit.
- Cost (counted in the code): 3 to 11 bytes in the log entries of such a `mkdir`. A repeated attempt reads the parent again if it has no lease.
