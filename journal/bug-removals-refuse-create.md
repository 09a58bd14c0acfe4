# Removals in other directories failed a create

- **Found by** an independent test of the fixed limits.
- **Symptom.** A region was cut off for 7 s while it saved a new file, and another removed 80,000 files elsewhere in the shard. The save failed with `EIO`, although its session lived.
- **Cause.** 65,536 tombstones end their period, and the shard then refused every create that was accepted before the expiry.
- **Fix.** Only a removal in its own directory may refuse a create. From version 5, a create that the tombstones no longer cover is compared with its directory's index of the last removal.
  Deleted inodes and fenced sessions leave no tombstones now.
- **Tests.** `regression/creates/removals_elsewhere_refuse_create.py`, `TestOnlyARemovalInItsDirectoryRefusesAnAcceptedCreate` and `model/acceptance.pml`.
- **Cost.** One more read of the directory's record, for such a create only.
