# `kivo node` commands were answered from an outdated map

- **Found by** an independent test of the operator's procedures.
- **Symptom.** The node with the lowest ID was cut off from the others. `kivo node resume` exited with 0 and changed nothing, and each `remove` reported a canceled drain.
- **Cause.** `changeMap` returned an error, or found nothing to change, from the local map alone.
- **Fix.** It then proposes that map unchanged, which the control log accepts only if it is current. The client's next call starts at the node that answered.
- **Test.** `node_commands_use_outdated_map`.
- **Cost** (reasoned). A waiting drain commits the map once per second. A command that starts at a cut-off node takes 10 s longer.
- **Remains** (reasoned). The log does not store version 1, so a node that reaches it but has yet to receive version 2 still answers from version 1.
