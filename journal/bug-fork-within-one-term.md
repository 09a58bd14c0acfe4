# A fork within one term passed the followers' check

- **Found by** reading the project's own record of [undetected rollbacks](lost-disks.md).
- **Symptom.** After a rollback that no witness could detect, both histories elected leaders in the same term. A test showed term 3 in both.
  Raft takes such entries for equal, so the returning replica would have served a different state until the next comparison.
- **Cause.** The term is part of the state that is rolled back.
- **Fix.** A replica that starts without an answer from another replica of its group skips to a term of the wall clock in milliseconds, plus up to 1,023.
  The later history then has the higher term, wins the election, and makes the other replica discard its log.
  That replica now erases its state first: after a crash before the snapshot, the state would have been loaded again.
- **Test.** `TestHistoriesOfAnUndetectedRollbackShareNoTerm`.
- **Cost** (reasoned). Terms have 13 digits afterwards, which adds 5 bytes to each entry. One needless election if the silent node was only slow.
  With a wrong clock, the histories share a term with a chance of about 1 in 1,000 per election, and the comparison finds that.
