# Overlapping pins kept a recalled write lease

An independent test of the mount's fixes found that an append waited 39 s while another mount polled a mapping of the file beside large appends or `fchmod`.

- **Cause.** Each new pin joined the recalled lease before the previous one had ended.
- **Fix.** `AcquireForPin` makes a pin that starts after the recall wait until the lease has no pin, and take the next lease. The parts of a split append share one pin.
  The old pins can wait for the new one through a kernel lock, so the wait ends after the age of the recall, or 2 s at most, and the caller then shares the lease.
- **No hard bound.** Pins that wait for each other in every round could still keep the lease. Returning it at a deadline was rejected by reasoning: it would lose the stores of a holder that is only slow.
- **Test.** `TestOverlappingHoldsReturnARecalledLease`, `TestHoldThatARecalledPinWaitsForSucceeds`, and the script `overlapping_pins_starve_other_mount`.
- **Cost (reasoned).** During a recall, a fill, a split append or an attribute change of a mappable file waits for the other mount's turn, or for up to 2 s in vain.

Each pin was read for waits on another mount:

| Pin | Waits while it is held | Bound |
|---|---|---|
| A mapping's lease | Direct reads, and before Linux 6.16 the inode's lock | 1 s each |
| | Its fills, page locks and write-backs. A change of the file uses the pinned lease. | None |
| `SETATTR` and `LINK` | The commit of a `SETATTR`, which uses the pinned lease, and waits for other mounts' read leases. A `LINK` commits before its pin. | None |
| | The inode's lock, after the reply | 10 s |
| A lowering of the size | The supervisor's reloads, which read attributes | None |
| A split append | Its caller, which may fault on another contended file | 10 s between two parts |
