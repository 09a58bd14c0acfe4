# An exiting supervisor deleted its successor's state file

- **Found by** an independent test of the connectors.
- **Symptom.** `NodePublishVolume` of a working mount failed with "still starting" from then on.
- **Cause.** A repeated unpublish did not wait for the old supervisor, which removed whatever state file it found.
- **Fix.** Unpublishing waits whenever the state file names a live process, and a supervisor removes only its own file. The driver made the same mistake with its socket, which it now leaves in place; that case has no test.
- **Test.** `regression/connectors/csi_old_supervisor_removes_new_state.py`.
- **Cost.** None.
