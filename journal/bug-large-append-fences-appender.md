# A large append discarded a paused mount's appends

**Since.** The daemon [joins the parts](split-appends.md) in version 4, and takes no pin. The test is now
`TestMappingAfterHoldFencesEarlierLeases`.

- **Found by** an independent test of the [fence of late changes](bug-mapped-store-undoes-late-change.md), which caused it.
- **Symptom.** A mount with a buffered append paused for 4 s, and another appended 2 MiB in one call. The first one's `fsync` failed with `EIO`, although both had only appended.
- **Cause.** An append of several requests pins the exclusive lease, and every pin registered as if it had mapped pages.
- **Fix.** Only a registration for overwrites stores the token that fences earlier leases. A later overwrite or mapping under the same lease registers again.
- **Tests.** `leases/large_append_fences_paused_appender`, and `TestMappingAfterAppendPinFencesEarlierLeases`.
- **Cost** (reasoned). One commit for an overwrite right after such an append. The late append can land between its requests, as it could before the fence.
