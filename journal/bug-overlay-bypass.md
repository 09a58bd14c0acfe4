# Bulk commands changed the lower layer of an overlay

- **Found by** an independent test of the connectors.
- **Symptom.** `kivo rm` and `cp` on a fuse-overlayfs deleted and overwrote the files of its read-only lower layer.
- **Cause.** Any file system that passed `system.kivo.location` through was taken for a Kivo mount.
- **Fix.** Only a mount of type `fuse.kivo` is bypassed.
- **Test.** `regression/connectors/bypass_changes_lower_layer_of_overlay.py`.
- **Cost** (reasoned, not timed). Such paths use system calls.
