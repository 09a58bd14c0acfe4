# Truncations that kept or freed the wrong quota

An independent test of quotas found all three. The first two were fixed [together](bug-partial-overwrite-in-full-tenant.md), and the third with [refill ranges](refill-ranges.md). The scripts are in `regression/operator/`.

| Script | Cause | What a fix needs |
|---|---|---|
| `partial_overwrite_in_full_tenant_loses_tail` | Only a truncation to 0 reserves the previous size | Reserving for every shrink is one line, but a database that shrinks its file and never closes it would then free no quota. It needs a rule that ends such a reservation |
| `new_session_ends_overwrite_reservation` | The fence of a session ends its reservations, although its descriptors survive | The shard must keep a reservation for the next session, and the next daemon must learn which descriptors hold one |
| `buffered_shrink_frees_no_quota` | `ftruncate` stays buffered for 1 s, and a refusal does not wait for it | Commit the tenant's buffered shrinks before a call that a quota may refuse. It depends on the rule for the first row |
