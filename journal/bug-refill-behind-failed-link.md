# A refill waited for a direct link

- **Found by** the author of the [rebuild behind a failed link](bug-rebuild-behind-failed-link.md).
- **Symptom.** With one link down, a new store's groups counted as refilling until the link returned.
- **Cause.** A refill needs the change logs of both other regions, and those were read only directly.
- **Fix.** The mesh's relay forwards these requests. The store then waits until the listed chunks have arrived from the node that it reaches.
- **Test.** `refill_stalls_behind_failed_link`.
- **Cost** (reasoned). One more hop per page of that log.
