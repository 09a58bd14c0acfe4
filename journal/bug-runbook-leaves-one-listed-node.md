# The runbook left a client with one listed node

Superseded in part by [discovery addresses](discovery-addresses.md), which the script now uses.

- **Found by** an independent test of the operator's procedures.
- **Symptom.** The nodes of two regions were replaced, and the third region failed. No new mount started in the healthy regions.
- **Cause.** The runbook asked for a new copy of `cluster.yaml` only before the removal of the last node that the old copy lists.
- **Fix.** The runbook and the output of `kivo node add` ask for the copy after every addition. The reported case passes with the new file.
- **Remains.** A host that keeps the old file still starts no mount while all nodes in it are down or removed. No protocol can change that:
  a new host has no other state, none of its addresses answers, and no node knows of it. A stored cluster map would help only hosts that have mounted before.
- **Test.** `mount_cannot_start_after_replacements` shows what remains, and is expected to fail. Its control follows the runbook.
