# An absent label hid the labels of later files

- Found by: a review of the [documented caveats](caveats.md).
- Symptom: `ls -Z` printed `?` for a file with a `security.selinux` attribute, if an earlier one had none.
- Cause: an [optimization](client-cache.md) answered `ENOTSUP` for an absent label, after which `ls` stops asking.
- Fix: it is deleted, and the error is `ENODATA`.
- Test: the extended attributes of `TestOperations`, which had required `ENOTSUP`.
- Cost (measured once for each build, at a load average over 200): one more request for each entry. From europe, `ls -l` of 1,000 files took 0.33 s
  instead of 0.20 s, and two repetitions 0.07 and 0.11 s instead of 0.03 s.
  In an independent test with the region's node down, the first `ls -l` of 200 files that have other extended attributes took 15 s instead of 0.2 s: a round trip for each.
