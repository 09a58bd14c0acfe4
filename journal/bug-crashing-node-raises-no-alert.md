# A crashing node raised no alert

- **Found by** an independent test of the operator's procedures.
- **Symptom.** A region's only node was killed every 6 s and restarted. No alert fired in 160 s.
- **Cause.** `KivoNodeDown` needs 2 minutes without a successful scrape, and each short run reset that period.
- **Fix.** `KivoNodeRestarting` fires once a node's start time has changed three times within 10 minutes.
- **Tests.** `crashing_node_raises_no_alert`, and `alerts_test.yaml`, where two restarts must not fire.
- **Cost** (reasoned). Three deliberate restarts within 10 minutes fire it too.
