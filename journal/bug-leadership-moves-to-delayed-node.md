# The leadership moved to a node that had just become slow

- **Found by** an independent test of the core, as a lead.
- **Symptom.** After a sudden delay of 1.2 s on europe, the healthy hub sometimes handed its groups to europe. West became leader 3 s later, and handed them back.
- **Cause** (inferred from the logs' timing). Europe's delayed heartbeats still listed direct links to both peers. The hub already knew its own link to europe as down, so europe scored higher.
- **Fix.** A peer's link to this node counts only if this node finds it direct too.
- **Rejected by reasoning.** Never transferring to a node without a direct link: a leader that reaches both followers only by relay could not resign.
- **Test.** `TestOutdatedReportOfLinksAttractsNoLeadership`. On a dev cluster, europe got the control log in 4 of 8 such delays before, and in none of 8 after.
  In one of those it went to west and back, with 50 ms for each transfer.
- **Second cause.** The test failed in 18 of 600 runs, with two needless transfers. The hub decided one heartbeat period after it noticed the loss,
  so west's report of the same loss could still be under way. It now waits one more round.
- **Cost** (reasoned). A leader that lacks one link hands over 250 ms later.
