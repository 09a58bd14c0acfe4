# A restore is declared or detected locally

## Problem

Disk validation inferred from its peers' answers whether the cluster had been restored, and which history should win. Several entries of this
journal record a case that the inference got wrong, and each fix added a rule. Three cases were left:

| Case | Evidence |
|---|---|
| A copy from the moment at which all nodes stopped passed for a restart, and later saves were lost | `consensus/old_copy_passes_for_restart` failed |
| A node that had missed a restore could mislead a wiped or restarting one | reasoned |
| `kivo status` followed such a node's map while the restored control log had no quorum | `operator/status_follows_ignored_node` now checks that moment too |

No answer of a peer can decide the first case: the two reachable disks are those of a plain restart.

## Decision

**A copy is detected by the file `copy-check`,** which holds its own inode number and birth time. A copy does not start without
the confirmation of every node of the other regions. `kivo node mark-copy` has the same effect for a block-level snapshot, which keeps both values.

| Option | Verdict (reasoned) |
|---|---|
| The inode of `metadata/`, as in the prototype | `rsync --delete` and `cp -a` into the existing directory keep it |
| A file that each run replaces | Chosen. A backup from an earlier run has other content, so every tool restores it, and it then has the wrong inode |
| Always wait for every peer | A restart during a region's outage would stop the volume |
| Copies cannot confirm each other | It would force a declaration for every restore, but also stop a cluster whose file system changes inode numbers |

**A restore of the cluster has a history ID,** in `cluster.yaml` and in each data directory. The transport compares it before every call.

| Option | Verdict (reasoned) |
|---|---|
| The ID in Raft envelopes and maps | Chunk deletions, reports and removal checks would each need their own check |
| The ID only in the data directory | An empty disk would have to learn it from its peers, which is the inference again |
| In `cluster.yaml`, checked with its fingerprint | Chosen. One check covers every call, an empty disk is told its history, and a version 3 node refuses the header too |

A client without an ID is still served, because running mounts and version 3 mounts have none. The epochs of the control log protect those, as before.

## What was deleted, and what was not

Deleted: the verdict that two running regions prevail over a third, the abandonment of a foreign peer by a vote of two regions,
the generations of conflicts on the wire, and the rule of `kivo status` that a node outside the quorum's map has another history.
Only an operator now abandons a node. That is about 70 lines, against an estimate of 250.

The rest of `conflict.go`, `rebuild_source.go` and `fork.go` also serves other cases. `kivo node trust-disk` leaves two histories under one ID, and with
several nodes per region a rebuilt node must not trust an abandoned neighbor. An unmarked snapshot still forks a log. And the checks before a
disk discards its replicas are what keeps an undeclared restore from destroying data.

## Cost

A node on a copy, even a current one, waits while any node of another region is down. A node that missed a restore no longer rebuilds by itself.
Each start writes and syncs one small file in the background. Calls pay one more string comparison.
