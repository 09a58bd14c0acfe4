# Races between a check and its commit

The kernel looks a path up, checks it, and then sends a request by name. Another mount can change the name in between.

## Permissions

A user's `unlink` in a sticky directory removed a file that root had just renamed over the user's own: the kernel had checked
the old inode, and the step accepted any file. Reading the code showed the same gap in `rmdir`, both names of `rename`, a moved
directory's write permission, a `chmod` that followed a `chown` or a lost create, and read access after a lost create. Clearing the
set-ID bits wrote a whole cached mode, and could undo another mount's `chmod`.

| Option | Verdict (reasoned) |
|---|---|
| Require the inode that the kernel saw; `ESTALE` otherwise | The kernel retries once, so a busy name fails calls. |
| Plan with the exact inode, and check it in the client | Needs a trip per conflict, and a remote region can starve on a name that is replaced often. |
| Send the caller, and check at apply | Chosen. No extra trip. It reads `/proc/PID/status` once per unprivileged mutation. |

The directory and the removed inode can be in different shards, so the step carries the client's belief that the directory is
sticky. One shard verifies the belief and the other enforces it.

## ESTALE from a call by path

An earlier run had seen 50 `ESTALE` in 6,000 results of opposing directory moves. A first attempt to reproduce it (1,800 moves)
failed. Three threads on each of three mounts, with three reused names, gave one in 13,500 calls and one in 22,500; the second
was traced. Whether the earlier run had the same cause cannot be known.

| Path | Evidence | Fix |
|---|---|---|
| A rename was refused twice. Another thread's rename of the same source had erased the record of the first refusal | Traced | Only the refused thread's return ends a refusal |
| The same, when the retry's path led to another directory | Reasoned | Refusals are kept by thread and last component |
| A lookup of a name that files of another shard kept replacing: each inode was unlinked before its attributes were read, 32 times | Reproduced, 1 of 30 opens | The second attempt accepts an inode without links, as Linux does |
| `CREATE` met a name that was known to exist, twice | Reasoned | The mount binds the create and never answers `ESTALE` |
| A concurrent revalidation made the mount record a move for the wrong directory node | Reasoned | The other nodes at that name count as misplaced |

`ESTALE` remains for a path relative to a directory that another mount removed over 10 s ago, and for a rename whose retry
waits over a minute.

## A seeded test that varied

The number of successful operations in `TestMalformedOperationsKeepShardConsistent` differed between builds. Apply was not the cause.
The generator drew random numbers inside `protoreflect.Message.Range`, whose order the library varies on purpose with a hash of
the executable. It now visits fields by index.
