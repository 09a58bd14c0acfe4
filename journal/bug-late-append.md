# A late append failed a healthy mount's reads

A follower load saw it once, and an independent test reproduced it: when a partition healed, reads of a log failed with `EIO` on a mount without a fault.

- **Cause.** A mount predicted the offsets of its unsaved appends under an exclusive lease. An append whose lease had expired could still land before them.
- **Fix.** The prediction is deleted. A read commits the mount's appends first. Fencing the late append instead would have lost it.
- **Tests.** The script `late_append_fails_healthy_mounts_read`; `TestLateAppendDisturbsNoFollower`.
- **Cost (measured before the prediction was added).** An append and its read on one mount take 34 / 34 / 74 ms again, instead of 0.2 to 0.5 ms.
