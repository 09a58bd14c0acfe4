# A crashing hub node was never marked out

- **Found by** an independent test of the operator's tools.
- **Symptom.** A node that was up for 7 s and down for 12 s in turn stayed active past the out timeout.
- **Cause.** It regained the leadership of the control log in each cycle, and only the leader measured downtime.
- **Fix.** All nodes of the control log measure it, and only the leader acts.
- **Test.** `regression/operator/crashing_control_node_is_never_out.py`.
- **Cost** (reasoned). Three nodes instead of one ask every node for a report each second.
