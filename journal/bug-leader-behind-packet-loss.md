# A leader with packet loss kept its groups for 20 s or more

- **Found by** `TestDegradedNodeDoesNotDelayTheOtherRegions/loss_30_at_node_1`, which failed in 18 of 200 runs.
- **Symptom.** 10 s after the hub began to lose 30% of its packets, it still led, and commits in the other regions took 0.5 to 0.9 s on average.
- **Causes** (from a trace of the penalties in failed runs).
  1. A lost probe added 2 to a link's penalty, and an answered one subtracted 1. One of the two links stayed between 5 and 19 for 20 s, below the threshold of 20.
  2. A forced transfer sent `MsgTimeoutNow` once, over the same link. The next attempt came 3 s later, and some runs needed three.
- **Fix.** A round that detects a loss adds 6. The leader repeats `MsgTimeoutNow` in every round while the target is the better leader.
- **Insufficient attempt.** With only the first change, `loss_60_at_node_1` failed in 3 of 300 runs.
- **Tests.** `TestLinkThatLosesEveryThirdProbeIsDegraded` and `TestSlowLeaderRepeatsTimeoutNowUntilItRecovers` fail without the fix. The test that found it is unchanged.
- **Cost** (reasoned). A link counts as slow if it keeps losing over a seventh of its probes, instead of a third. One lost probe has no effect.
