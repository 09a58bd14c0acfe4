# After a second power failure, two regions waited for the third

- **Found by** an independent test of power loss.
- **Symptom.** All nodes stopped 0.5 s after they had started. Two regions returned, and waited for the third to confirm a disk.
- **Cause.** The 2 s by which a witness may be behind came from a list in memory. It was empty after a start, so the tolerance was 0.
- **Fix.** The list is stored, so the tolerance is 2 s of running time across restarts. Skipping the first 2 s of each run instead would have let many short runs add up.
- **Test.** `regression/power/second_power_loss_needs_third_region.py`.
- **Cost** (reasoned). One small record in a log write that takes place twice a second anyway.
