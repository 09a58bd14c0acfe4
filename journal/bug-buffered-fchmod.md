# A buffered `fchmod` admitted other mounts

- **Found by** an independent test of coherence between regions. Version 3 has it too.
- **Symptom.** After `open(O_TRUNC)` and `fchmod(0600)` had returned, another user opened the file in another region, and read the secret that was written next.
- **Cause.** A change through a descriptor joined the file's buffered writes for up to 1 s, whatever it changed.
- **Invariant.** A change that removes access commits before it returns.
- **Fix.** The client buffers a change of permissions only if it removes no bit of the mode, and keeps the owner and the group. It holds the exclusive lease from that check
  to the change, so that no other mount's `chmod` can come between them.
- **Tests.** `leases/buffered_fchmod_admits_other_mounts`; `TestOnlyAChangeThatRemovesAccessCommitsBeforeItReturns` of `client`.
- **Cost.** One round trip and one entry for such a call, and the same for each change of attributes that follows it without a write. `close` then needs none.
  A create, write, `futimens`, `fchown` to another user and `fchmod` take four commits instead of two.
- **Not changed.** A mode that only adds permissions stays buffered, as `tar` and `cp` set it on each new file. Other mounts can be refused until the file is saved.
