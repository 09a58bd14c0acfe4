# Overlapping restores left temporary links

**Found by** an independent test of the operator's tools.

**How it showed.** Three restores of one tree with hard links all exited with 0, and left up to 11 names `.kivo-partial-*`.

**Cause.** A run renamed its temporary link onto a name that another run had linked to the same inode. Such a rename succeeds, and removes nothing.

**Fix.** The temporary name of a hard-linked file is removed after its rename too, which costs one more request for it.

**Test.** `regression/connectors/overlapping_restores_leave_temporary_links.py`.
