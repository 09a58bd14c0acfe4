# A new volume refused its first mounts after an election

- **Found by** the test suite on an overloaded machine.
- **Symptom.** `kivo dev up` failed, because every mount exited with "the cluster's version is below 4".
- **Cause.** The wait for the first activation was skipped once `LastSession` was above 0. Each new epoch adds a gap to that counter, so an election before the
  activation ended the wait. This was read from the code and reproduced on the state machine; the failed run's logs show the election.
- **Fix.** The wait depends on versions alone: a session opens once the active version has reached the log's, or the previous release's. Apply is unchanged.
- **Test.** `TestElectionDoesNotAdmitASessionBeforeTheFirstActivation`.
- **Cost.** Not measured. The finalization of a volume of version 3 delays new sessions until its activation.
