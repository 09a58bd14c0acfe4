# A relayed link made the volume degraded

- **Found by** an independent test of the operator's tools.
- **Symptom.** With one link down and every chunk in three regions, `kivo status --wait-healthy` failed.
- **Cause.** Change logs are not relayed, so each group at either end counted as lagging.
- **Fix.** An acknowledged chunk is in two regions, so a node that is current with one other region lacks none, unless that region reports a problem itself. Such groups are a warning.
- **Test.** `regression/operator/relayed_link_is_reported_degraded.py`.
- **Cost** (reasoned). With a region down, `kivo status` waits for one more exchange between the survivors.
