# A hung disk raised no alert

- **Found by** an independent test of the operator's tools.
- **Symptom.** A node on a frozen file system counted as down, but no alert on the node or its disk became pending.
- **Cause.** The process kept answering scrapes, and no metric showed the failed disk.
- **Fix.** `kivo_disk_failed` exports the condition that membership uses, and `KivoDiskFailed` alerts on it.
- **Test.** `regression/operator/hung_disk_raises_no_alert.py` and `deploy/monitoring/alerts_test.yaml`.
- **Cost** (reasoned). None.
