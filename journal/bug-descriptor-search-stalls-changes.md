# A search of all descriptors stalled changes after a remount

- **Found by** an independent test of recorded histories.
- **Symptom.** A process held a lock through a remount, and then closed it. With 300,000 unrelated descriptors on the host, the next save took 3 to 5 s. Under load, writers stalled for over 60 s.
- **Cause.** The [search for holders](bug-holder-after-remount.md) visited every descriptor of the host inside a change. By reading, each change that had waited for it then repeated it, although it had found no holder.
- **Fix.** Waiting changes share one result. The first search runs before the mount is ready, and keeps all descriptors that it finds. A later one skips each process that had none and whose CPU time is unchanged,
  because a process gets a descriptor only by a call of its own. Processes are searched in parallel.
- **Rejected** (reasoned). A search of only the earlier holders and of new processes would miss a descriptor that is passed over a socket. `ustat` tells whether the old mount still exists,
  but arm64 lacks it, and any working directory keeps that mount.
- **Tests.** `TestDescriptorSearchVisitsOnlyProcessesThatHaveRun` counts the visits. `regression/stress/descriptor_search_stalls_writes_after_remount.py` has the full size: 0.14 s.
- **Cost.** A mount that inherits locks is ready one search later.
- **Not covered.** When the last known holder has closed, changes wait for one search of the processes that have run since the previous one. A busy server's descriptors still count there.
