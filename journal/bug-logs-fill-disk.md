# Logs kept for a down region filled the disk

- **Found by** an independent test of consensus.
- **Symptom.** With 16 shards on 2 GiB and one region down, an empty volume returned `ENOSPC`.
- **Cause.** Each group kept 128 MiB for a replica that was down, whatever the free space.
- **Fix.** While space is short, only a leader keeps entries, and only for connected replicas. The log store is flushed then, so that truncated tables are deleted.
- **Test.** `regression/consensus/logs_for_down_region_fill_disk.py`.
- **Cost** (reasoned). A replica that returns to a cluster that was short of space needs a snapshot.
