# Which repeated code became one mechanism

A review listed code that had been written several times. Merging it gains no speed, and nothing here was timed. The test for each case was
whether one definition could serve every caller with its behaviour unchanged.

| Repeated code | Result |
|---|---|
| Doubling retry delays | `wait.Backoff`. Jitter stays with the callers, because it differs: none, full, or half. |
| Calls that try each node, in the command line and in membership | `transport.CallAnyNode`. They differed only in the hedge delay and in which codes are final. |
| Two adapters from Pebble to slog | `kv.PebbleLogger` |
| Polling loops in tests | `poll.Poller`. Each package keeps its interval and timeout. |
| Parsing `/proc/PID/task/TID/stat` | `prometheus/procfs`. It costs one more `stat` call and parses all fields; no warm read runs it. |

These looked alike and stay apart:

- **The router's calls to the control log** retry without end, remember the last good node across calls, need a refusal from every region, and
  return the send time of the successful attempt. `CallAnyNode` would have needed four more parameters for one caller.
- **The router's frames** do not use `transport.Sender`. A frame joins three queues under the session's mutex: a heartbeat overtakes queued requests,
  a lazy acknowledgement must not wake the sender, and detaching discards the requests. `Sender` is one FIFO that wakes on every item.
- **The shard's simulation** waits by stepping its own clock, so it cannot poll.

A search for runs of six equal lines, without generated code and imports, found only constant blocks, ticker loops and test setup.

## Calls that only the mount uses

The review also proposed to unpublish `IsNameLeased`, `GetLeasedPermissions` and `CreateOrBind`. The manual of version 1 names the first two, and calls
`go doc` the reference, which has the third. The first two had been deleted when the mount stopped using them, which would have broken programs at
compile time, so they are back as deprecated calls. Go can hide a method from other modules only behind an accessor with an internal parameter type or a
type assertion. That would add a second API for calls that any other gateway needs as well, so they are documented instead.
