# A mount outlived the rollback of a shard

- **Found by** the author of the [refusal of clients after a restore](bug-restored-cluster-reuses-identifiers.md), by reading.
- **Symptom.** A mount kept working after `trust-disk` on an old copy of a node without a control replica, and after the restore of copies taken under 2 s before it was cut off. By inference, its cache then disagrees with other mounts.
- **Cause.** A client presented only the position of its last renewal in the control log.
- **Fix.** Each shard stores where each term began, with a random number. Responses carry the position, and a replica serves a client only once it has applied the client's latest one.
  A client whose position a later term has replaced invalidates its position in the control log, and is refused like any other.
- **Wrong guess.** Restoring one node while its peers run shows nothing: any node that saw its later disk exposes the copy first.
- **Tests.** `TestClientOfAChangeRightAfterALiveCopyIsRefused`, `TestHistoryClassifiesPositions`, `mount_outlives_rollback_of_one_shard`.
- **Cost** (reasoned). About 20 bytes per response, and two stored records per term, which are never deleted. A move to a replica that lags the previous one waits at least 200 ms.
