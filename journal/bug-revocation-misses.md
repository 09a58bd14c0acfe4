# A revocation missed certificates, sessions and nodes

**Found by** independent tests of upgrades, of assumptions about dependencies, and of hung disks. The node that is cut off was a documented limit.

## How it showed

After `kivo cert revoke` had succeeded:

1. An earlier renewal of the certificate, made by version 3, still saved files.
2. A session from before cluster version 4 was live, and held its lock.
3. A node that was cut off, or whose disk hung, served snapshots and file data to the certificate, for any time.

## Cause

1. Version 3 gave each renewal a new serial number, which is all that identifies such a certificate.
2. The log has no certificate for such a session, and the command took that for another certificate.
3. A node trusted its copy of the revocations for good. One with a control replica that knew a leader did not even ask, although that replica no longer applied.

## Fix

**When the command succeeds, nothing that it may name can act. What is unknown counts as a match.**

1. New certificates carry their ID in the subject. A revocation also refuses every certificate of its name that has no such ID. The command leaves that out if the
   directory has a second certificate with the name, which could be the administrator's own.
2. The command waits for each session that has no certificate on record, or the same name, until it has ended or a node has renewed it after the revocation was in force.
   Evicting those sessions was rejected: it would discard the unsaved writes and the locks of every innocent mount from before the upgrade.
3. The copy is a lease. Each node asks any control replica every second, and that replica answers only after a commit. Without an answer for `RegistryTerm`, the node refuses
   the calls that no session's fence stops: snapshots, bulk reads, and each chunk of an open stream. The command waits for that term.

The term equals a session's, so a mount's reads do not fail before its session does.

## Cost

The command takes about 11 s instead of 7. The control log has one more empty entry per node and second. Snapshots cannot be read after 10 s without a quorum of the control log.
A node of version 4 answers without the commit, and enforces no term.

## Tests

`regression/operator/revocation_misses_earlier_renewal.py`, `hung_disk_serves_revoked_certificate.py` and `cut_off_node_serves_revoked_certificate.py` fail on `272df086`.
A session without a certificate needs a node of version 3, so `TestSessionOfUnknownCertificateIsAwaitedUntilItsRenewal` checks only the rule.

An independent test of the fix found that a node checked an administrator only on arrival. A command that waited in a region that was cut off applied after the revocation.
The command now names its caller, and the control log refuses it at apply. `kivo top` also listed paths there, and now needs the lease.
`regression/operator/revoked_administrator_changes_later.py` and `cut_off_node_lists_paths_to_revoked_administrator.py` show these.
A review suspected two commands that this missed, and `regression/operator/revoked_administrator_changes_owner_or_snapshot.py` confirmed both: owners changed late in 5 of 5 runs, and a snapshot appeared in 1.
The request for a snapshot reaches the leader under a node's certificate, so it now carries its administrator to the log. A change of an owner is checked by the control log, but applied by a shard, and its node
resent it without end. It now sends it for at most 7 s after the start of that check, and then asks again. A copy that was already in the network [could still apply later](bug-late-owner-change.md).
`kivo status` and the repairs of one node, such as `trust-disk`, need no lease, since an operator needs them most without a quorum. So a cut-off node still takes them from a revoked administrator (by reading).
