# Added nodes form a second quorum after a rollback

- **Found by** the rerun of the scripts of rolled-back clusters, when the history ID was [deleted](backups.md#the-procedure-that-it-replaces). It is open.
- **Symptom.** Two regions run on trusted old copies, and save a file. The nodes that were added after the copies start alone. `kivo status` calls them healthy, and a new client gets `ENOENT` for that file.
- **What it needs.** `wiped_node_accepts_discarded_history --keep-added-nodes` passed once on this build and once on `272df086`, on a busy machine. There the added nodes lack the control log.
  With the initial nodes drained, the client waited if the added nodes could first reach the trusted ones for 10 s (one run; the cause was not traced). It got the wrong answer only without that contact.
- **Cause.** Without contact, the added nodes and the client have the same disks, files and messages as in a cluster whose drained nodes were switched off, and that one must serve. So no protocol between nodes can fix it.
- **Attempt.** [The patch](bug-added-nodes-form-second-quorum.patch), on `81bc8029`, stops a node once a peer follows a control log that lacks it. It compiles, and was dropped without a run: it needs the contact that the failing case lacks.
- **What could work** (reasoned, not built). `trust-disk` could refuse while `added_nodes` of the operator's `cluster.yaml` has a node that the disk's map lacks, until that node is wiped or the list is edited on every host.
  That fails if the file was restored too, and blocks the recovery while such a node is unreachable.
- **Test.** `regression/operator/added_nodes_form_second_quorum.py`, an expected failure. It took 48 to 114 s on a busy machine, and the spread is not explained, so it is marked `slow`.
