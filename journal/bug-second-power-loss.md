# A power loss right after a start needed all three regions

- **Found by** an independent test of power failures.
- **Symptom.** All nodes stopped half a second after their start. Two returned, and one waited for the third to confirm its disk.
- **Cause.** A contact is recorded with the position of 2 s earlier. After a start there was none, and the current one was taken, which no witness had stored yet.
- **Fix.** The recent positions are stored, and continue across restarts. Without them, no contact is recorded in the first second.
- **Test.** `second_power_loss_needs_third_region`. A sweep of the delay in virtual time did not reach the window, and was dropped.
- **Cost** (reasoned). None; the tolerance of 2 s now also covers the start.
