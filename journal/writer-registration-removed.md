# Writer registration is removed

**Problem.** A client [registered](bug-unregistered-writers.md) in the inode before its first buffered change, so that no mount could rename the file of a dead writer.
That cost each overwrite a round trip. It also made `rename` fail for intact files: synced logs and mapped files of a dead host, and a shared log after a clean unmount.
Each fix narrowed the registration by a timer or a special case. No local file system gives the promise, so it is narrowed instead.

Registration had three jobs. Deleting it outright loses the second and the third.

| Job | Without it | Now |
|---|---|---|
| Bar the rename of a dead writer's file | The file is renamed with its committed content | Accepted, as promise 10 |
| Order a late mark of lost writes | A rewritten file cannot be renamed | The mark carries its lease token, and the inode the token of its last truncation to 0 |
| Fence expired leases while pages are mapped | A write-back silently undoes a saved write (by reasoning; [shown before](bug-mapped-store-undoes-late-change.md)) | Only a pin commits an entry, once per lease |

**Marks.** The token travels in `Write.fence`, which version 3 ignores for a mark. So a client needs no knowledge of the cluster version, and before finalization its mark is
unconditional, which can only refuse too much. A mark waits for unconfirmed Writes, so no rollback can undo the truncation that voided it.
A mount stores the token in the descriptor's slot for its next daemon. A commit that is lost keeps its lease for one attempt at the mark. Otherwise a `rename` that recalls
the lease on a full volume would overtake the mark without any fault.

**Pins.** Three designs for the fence, the first two rejected by reasoning:

1. No fence; refuse a write-back if the content has changed since the fill. It saves the round trip, but a healthy mount would lose stores to a paused one.
2. A permanent token in the inode, with no removal. It is simpler, but version 3 cannot store it, so a mount would need the registration as a second path until finalization.
3. The entry of version 3, with the lease's token as its ID, removed when the lease has no use left. It needs no order among entries, no timer and no position in the commit queue.

A fence cannot tell a fill for a read from one for a store, so a mere reader discarded a paused mount's writes. The refused client now takes a new lease, which ends the pin, and
repeats the commit with its old token. The ordinary check of tokens then decides. The removal can arrive just after that repetition, so there are two.
A real conflict is reported up to a recall and two round trips later than before.

**A closing client** kept accepting writes after its last sync, which was the cause of the unmount's false mark. It now refuses them.

**Measured** on a dev cluster with 100 ms between all regions, on a busy machine, in ms, as the range of three runs that include the start of the program:

| Program | Version 3 | Now |
|---|---|---|
| `cp` of 300 KB over a file | 244–271 | 139–148 |
| PHP's `file_put_contents` over a file | 288–319 | 187–211 |
| Three times `pwrite` and `fsync` | 693–728 | 358–365 |
| Three SQLite transactions | 2,973–3,061 | 2,246–2,351 |
| `cp` to a new file | 243–393 | 242–270 |

On 32 quiet cores with the default round trips, three alternating runs, and all other changes up to `b698114`, the worst p50 of an overwrite fell from 67 / 67 / 146 ms to
34 / 34 / 74. At `b94c93e`, a locked update in a shared directory fell from 101 / 101 / 241 to 68 / 68 / 167. Appends of three regions to one file went from
66–82 / 66–68 / 188–240 to 94–96 everywhere. That this change causes all of that is inferred: it is the only one that removes a commit.

**Cost** (reasoned). Up to 11 bytes in an inode that has been truncated to 0. The first pin of a lease takes a commit even after a write, whose registration used to cover it.
A `rename` to an absent name no longer recalls a writer.
