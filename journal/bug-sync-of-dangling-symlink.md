# `kivo sync` refused a dangling or looping symbolic link without an upgrade step

- **Found by** an independent test of the connectors.
- **Symptom.** `ln -s nowhere link; kivo sync link MOUNT/link` exits with 1. Version 2 copied the link, and the changelog did not mention the change.
- **Cause.** The refusal is [deliberate](bug-rewritten-trailer.md): a backup of a dangling `current` used to copy no data and exit with 0.
- **Failed attempt.** Copying the link unless the destination is a directory. A first backup then succeeded without data again, as `TestSyncRefusesADanglingSource` showed. That is worse than an error.
- **Resolution.** The refusal stays. The changelog and the manual give the replacement, `kivo cp -r`.
- **Test.** `TestCopyAcceptsTheUnresolvableSymlinkThatSyncRefuses`.
- **Cost.** A script that copies single links with `sync` must change.
