# `Handle.HoldsLocks` was missing from the Go API

- **Found by** an independent test of the connectors.
- **Symptom.** A method of version 2 was gone, without an upgrade step.
- **Cause.** It was deleted with its last caller in the mount.
- **Fix.** It is restored, as deprecated.
- **Test.** `TestHoldsLocksReportsTheLocksOfItsHandle`.
- **Cost.** None.
