# A rebuild stalled while the leader had no direct link to the learner

- **Found by** an independent test of consensus.
- **Symptom.** With the east-europe link down, a dead europe node's groups were not rebuilt on its sibling in 90 s.
- **Cause.** Snapshots and node reports use direct links only, and the leader's score counted its links to voters but not to learners.
- **Fix.** The score counts learners, so the third region leads the group during the rebuild. The controller fetches the report of a relayed node through its relay, so it can finish the move.
- **Later.** Placement groups [refill behind that link](bug-refill-behind-failed-link.md) too.
- **Test.** `regression/consensus/rebuild_stalls_behind_failed_link.py`.
- **Cost** (reasoned). Two more transfers of leadership per rebuilt group while a link is down.
