# A rename failed with ESTALE if its retry waited over a minute

- Found by: the list of documented limits. It was not reproduced on a real mount.
- Cause: the daemon forgot its refusal after a minute, and refused the kernel's only retry too. That retry waits for the rename lock, behind any number of others.
- Fix: refusals expire only while no rename between directories is in progress, or beyond 65,536 records.
- Test: `TestRetryBehindSlowRenamesIsNotRefusedAgain`.
- Cost (reasoned): under continuous renames, the sources of abandoned retries stay uncached for longer.
