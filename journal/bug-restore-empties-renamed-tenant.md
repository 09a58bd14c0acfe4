# `restore --delete` emptied a tenant whose root had been renamed

- **Found by** replaying reports about other systems.
- **Symptom.** The live tenant lost all its files, and every run failed.
- **Cause.** The renamed root was an extra tree, and only its final `rmdir` gave `EBUSY`.
- **Fix.** `checkTreeRemovable` refuses the root of a tenant before it removes any entry, as it does a mount point, for `sync`, `import`, `extract` and both restores.
  The restore does not move the root back: the snapshot's path gets a separate copy, and the run fails with the reason.
- **Tests.** `connectors/restore_empties_renamed_tenant`, `TestReplacedTreeKeepsTheFilesOfItsTenant`.
- **Cost.** One read of attributes per removed directory, or two inside a tenant. By system calls, a mount of version 4 cannot report a tenant's root.

An independent test of the fix found that `kivo extract --replace` checked only after its exchange, which had moved the live tenant into `.kivo-partial-*`.
It now checks every directory of the old tree first, at the cost of one more listing of each. `regression/connectors/extract_moves_tenant_to_staging.py` shows it.
