# A damaged OPTIONS file stopped a node

- **Found by** an independent test of the operator's procedures.
- **Symptom.** After a bit flip in a metadata store's `OPTIONS` file, the node did not start.
- **Cause.** Pebble's error for another comparer or merger name did not count as corruption.
- **Fix.** It does.
- **Test.** `damaged_options_file_stops_node`.
- **Cost** (reasoned). The node fetches all its states again.
