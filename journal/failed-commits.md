# Failed commits, lost writes and a full volume

## One failure decided other commits

On a full volume, a write whose `fsync` had succeeded vanished, or saved data returned `EIO`. Three commits were involved:
Z, still unanswered; A, submitted beside a chunk that then failed with `ENOSPC`; and B, made after A's failure.

- The client dropped A from its queue although the shard still held it unconfirmed, and chained B to Z.
- The shard let any chained Write of the uploader pass, so B became pending behind A. A's rollback then undid B.
- If B had a chunk, its `ConfirmUpload` confirmed all earlier Writes, and so made A's missing chunk final.

The state was ten booleans, nil pointers and a zero sequence, and had no tests. It is now `internal/commitqueue`.

| Option | Result |
|---|---|
| Fail A at once, and remember that the next commit must not be chained | Rejected by reasoning. A stays ambiguous: recovery confirms it if one store has a copy. |
| A new operation that rolls A back at once | Rejected by reasoning. It saves about a second on a full volume only, and is a second path to a rollback. |
| Treat every failed upload like a refusal: wait for recovery, and repeat with the chunks first | Chosen. A submitted commit never fails because of an upload, so a failure means that it had no effect, unless the session ended. |

The shard's two rules were tightened as well, in cluster version 2. The property test runs against both versions, and
passes on version 1 too, so either half alone closes the hole.

The same reading found three more cases of one failure reaching another call:

- A rejected `chmod` shared its commit with buffered writes, or passed its errno down the chain, and lost them.
  A call that waits now has its own commit, and commits that only inherited an errno are submitted again.
- `fsync` returned the error of the file's last commit, even if that was another caller's `chmod`.
- A Write was chained to the last *unanswered* commit, which skips one whose answer overtook it.

A loss still discards the buffered changes behind it. Applying them would leave a hole that no call had asked for.

## A file whose writes were lost

PHP and shells ignore `close`, so write-then-rename replaced a good file with an empty one.

| Option | Result |
|---|---|
| Remember the loss in the client | Rejected: it does not reach another mount or a restarted daemon, and needs memory for ever. |
| Mark every file before its first buffered write, and clear the mark at `close` | Rejected by reasoning. It covers a host that dies, but costs a commit before each overwrite, and makes every log that was open in a crash impossible to rotate. |
| Mark the inode after the loss, and retry until that is durable | Chosen. It costs nothing without a loss. |

The first design put the mark in the file's queue. That needs a session, which the loss has often just ended, so it became
a component of its own, `internal/lostwrites`, which later changes of the file wait for.

The supervisor's table knew which descriptors were dirty, but only `fsync` and `close` cleaned a slot. A restarted daemon
would have marked every log that had ever been written, so slots are now cleaned once the background commit has finished.
A dirty slot also outlives its descriptor, or a second crash would forget the loss.

`rename` used to save its source only if the name was cached, and an exchange never saved its target. The coordinator now
asks before each attempt, for the inodes of that plan.

## Failing `write` on a full volume

Refusing writes on the chunk stores' reports would be wrong in both directions: the reports are up to 10 s old, small writes
need no chunk, and uploads can wait for collection. So a write waits for its own commit while space is short, and
returns the true outcome. It then loses nothing, marks nothing, and works again as soon as space returns.

The first `ENOSPC` can still be a loss. Linux reports such an error once per descriptor. Here only `write` does: a child
process that closes an inherited descriptor, or another thread's `fsync`, would otherwise consume the error of a lost write.

Three wrong guesses, each found by a test or by `kivo verify`:

- A node's weight of 0 was taken to mean full. Peers also report it for a node that has just restarted.
- A waiting write first had a commit of its own. Other mounts then saw the empty file between `O_TRUNC` and the data, and an
  overwrite that did not fit destroyed the old content. It now joins a truncation that has no data yet.
- A create that waits for its commit still hid its errno, so `open` in a removed directory returned `EIO`.

## Cost

East, through a mount of a dev cluster, alternating between `4b00084` and a build with these changes and write leases. The host was
busy: 32 cores at a load average of 217 to 298.

| Round | p50 of 60 saves of 16 KiB, ms, before / after | One file of 512 MiB, MiB/s, before / after |
|---|---|---|
| 1 | 37.7 / 36.8 | 399 / 429 |
| 2 | 34.9 / 35.1 | 517 / 532 |
| 3 | 35.4 / 34.5 | 547 / 607 |
| 4 | 36.6 / 37.4 | 531 / 464 |
