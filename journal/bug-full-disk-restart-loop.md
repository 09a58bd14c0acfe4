# With a full host disk, one daemon death never ended

An independent test of connectors found it. The supervisor could not write the next daemon's ID to its state file, and killed each daemon as soon as it was ready.

- **Cause.** The failure that rightly ends a first start was also fatal later.
- **Invariant.** After the first start, no failure of bookkeeping stops a daemon.
- **Fix.** The supervisor logs the error, and retries the write each second.
- **Test.** `connectors/full_node_disk_makes_daemon_restart_loop`.
- **Cost.** None.
