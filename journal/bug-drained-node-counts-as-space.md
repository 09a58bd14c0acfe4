# A drained node hid a full volume

- **Found by** an independent test of the operator's procedures.
- **Symptom.** `statfs` reported the free space of a drained node, and mounts kept buffering writes that then failed at `close`.
- **Cause.** Clients summed up the nodes by their state, although only nodes with placement groups receive uploads.
- **Fix.** Only those nodes count.
- **Test.** `drained_node_hides_full_volume`.
- **Cost.** None.
