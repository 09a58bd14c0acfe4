# Repair of damage used up its own space

- **Found by** an independent test of file data.
- **Symptom.** With damage in every segment of a store that was 75% full, a quarter of the chunks stayed damaged and the store reached 100%.
- **Cause.** Repair went by chunk ID, so it finished no segment. Compaction copied the intact records of segments that a damaged record still kept.
- **Fix.** Repair finishes one segment at a time, and starts over when space runs out. Compaction skips segments with damage.
- **Test.** `damage_repair_deadlocks_for_space`.
- **Cost** (reasoned). Repair takes at least one round trip per damaged segment.
