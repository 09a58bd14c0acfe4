# A short cool-down starved a slow mount's lock

**Found by** an independent test of locks, before the [short cool-down](lock-failback.md) was released.

**Symptom.** A mount that used another region's replica, with 600 ms of delay, got no lock for as long as its own region locked other files of the directory.

**Cause.** The log refuses a request in a delegated directory, and starts a cool-down in which it grants the repetition. The cool-down of 1 s had ended by then, and the directory was delegated again.

**Fix.** Invariant: the cool-down outlasts the repetition of the request that caused it. No fixed short time can, so a request states how often it has been refused, and
`GetFailoverCoolDownTime` grows fourfold with that, up to the ordinary minute.

**Cost** (reasoned). A slow mount needs up to three more attempts. A failback whose yields are slow keeps the locks in the log for longer.

**Test.** `regression/locks/failover_cool_down_starves_slow_mount.py`.
