# Saves hung in placement groups whose nodes had no direct links

- **Found by** an independent test of consensus.
- **Symptom.** With the three links among one node of each region down, `close` blocked without a bound, although other groups worked.
- **Cause.** Chunks are not relayed, and a writer rated a group only by what one node could reach.
- **Fix.** Each node reports the nodes to which it has no direct link. A group counts as having no quorum unless one working node can forward to another. An upload that chose its group within about 10 s of the fault can still wait for a link, because its reference may be logged.
- **Test.** `regression/data/saves_hang_behind_relayed_links.py`, also with `--region-down`.
- **Cost** (reasoned). A few bytes per unreachable node in each report.
