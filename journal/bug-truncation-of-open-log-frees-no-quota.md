# Truncating an open log freed no quota

- **Found by** an independent test of [the fix of overwrites](bug-overwrite-in-full-tenant.md), which had caused it.
- **Symptom.** While `program > log` ran, `truncate -s 0 log` on the same mount left the tenant full.
- **Cause.** `truncate` uses `ftruncate`, so it reserves the file's size. The client ended that only once no descriptor that had ever reserved was open.
- **Fix.** A descriptor holds only the reservation that it has asked for. Requests are numbered, and a reply that shows no reservation removes the holders that precede its commit.
- **Rejected.** Passing the reservation to the latest truncation: a program that reopens its output with `O_TRUNC` and closes it would end the reservation of the shell's descriptor.
- **Limit.** Inferred from the code: a reply shows the shard's current state. If the commit that refills the file is in flight together with another descriptor's truncation, the first descriptor can stay a holder.
- **Tests.** `operator/truncation_of_open_log_frees_no_quota`, `TestDescriptorHoldsOnlyItsOwnReservation`.
- **Cost.** One small map for each file that a descriptor empties. No round trip or log entry.
