# A refusal revealed a change before its release

- Found by: an independent check of a history under overload, with europe's node throttled. Version 4 has the bug too.
- Symptom: while a `chmod 700` had not returned, a `mkdir` in west failed with `EACCES`. A `stat` below that directory, which began 15 ms later in europe, succeeded.
- Cause: an answer waited for the keys that its operation changed, and for those of `PredictKeys`, which lists what it is expected to change. Checks read more: the
  directory's inode, the entries and directories of a guarded path, and an inode that the client had not predicted. A successful `mkdir` waits for the directory's
  inode only because its answer carries the attributes. A refusal carries none.
- Fix: an error waits for every key that may have caused it. `ListRefusalKeys` lists them, also for each part of a batch. Apply and the formats are unchanged.
- Tests: `leases/refusal_precedes_chmod`, and `TestRefusalWaitsForChangeThatCausedIt`, whose nine cases each fail without the fix. They include `ENOENT` after
  an `rmdir` or a rename, and `EPERM` after a `chown`.
- Cost (reasoned): a refusal waits for an unreleased change of its directory's inode, as a success does. Changes of other names in the directory do not delay it.
- Failed attempts: a first script let the directory become quiet, and passed. Probably europe then leased the whole subtree, whose loss every answer below it awaits.
  The case of `rmdir` likewise passed until the directory was too busy for a lease of its listing.
- Rejected: making each refusal wait for all earlier entries. One dead client would delay every `EEXIST` of the shard for a lease term.
- Left open (by reading, not reproduced): a successful batch or prepare does not wait for its directory's inode or its guarded path, so it could reveal an unreleased
  `chmod` that grants access. A mount's kernel first checks released attributes. `EDQUOT` depends on usage, which has no key.
