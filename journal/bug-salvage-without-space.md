# A damaged state had no space for its salvage

- **Found by** an independent test of the nodes.
- **Symptom.** After one flipped byte, a node whose metadata exceeded its free space exited at every start.
- **Cause.** The salvage copied every readable group, while `quarantine/` kept the originals.
- **Invariant.** A rebuild needs no more space than the state had, plus one part.
- **Fix.** The salvage copies 16 MiB at a time in key order, stores its cursor, and, if space is short, deletes the tables that end before the cursor.
  A Raft snapshot that does not fit deletes the rest of the quarantined state.
- **Rejected, by reasoning.** Excising the damaged groups in place: Pebble reads the boundary tables for that, and those may be the damaged ones. Deleting tables
  only after each whole group: a group can exceed the free space. Fetching everything from the peers: two damaged nodes may need each other's intact groups.
- **A trap.** If the unfinished copy is found damaged too, it must not become the source of another salvage, because it can end inside a group.
- **Test.** `data/damaged_state_has_no_space_for_salvage`, now with 400 MiB and a truncated table, which the start finds at once.
  `TestSalvageNeedsLittleSpaceAndResumesAfterAnyCrash` resumes from a crash at every third rename or removal. The original passed once at full size.
- **Cost** (reasoned). A few syncs per 16 MiB. On a disk that is short of space, `quarantine/` no longer holds a complete database.
