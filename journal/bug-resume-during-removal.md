# `kivo node resume` did not cancel a waiting removal

- **Found by** an independent test of the operator's tools.
- **Symptom.** `resume` exited with 0, and the node was still removed permanently.
- **Cause.** Each poll of the waiting command started the drain again.
- **Fix.** Only its first request starts the drain. A poll fails if the node no longer drains.
- **Test.** `regression/operator/resume_does_not_cancel_removal.py`.
- **Cost.** None.
