# A second `Connect` with one registerer panicked

- **Found by** an independent test of the connectors.
- **Symptom.** A retry after a timeout ended with "duplicate metrics collector registration attempted".
- **Cause.** Each part of the client registered its metrics at once, and nothing unregistered them.
- **Fix.** The parts use a registry of the client. It is registered as one collector after the session opens, and unregistered by `Close`. A conflict is an error.
- **Test.** `regression/connectors/api_second_connect_panics.py`.
- **Cost.** A client's metrics are absent while it connects and after it closes.
