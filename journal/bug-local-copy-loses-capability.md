# Local copies of symbolic links and special files lost `security.capability`

- **Found by** an independent test of the clients, which compared random trees after `kivo cp` and `sync`.
- **Symptom.** The attribute was missing from the copy of another user's link or socket, with exit status 0.
- **Cause.** The owner was set after the extended attributes, and Linux removes capabilities at a `chown`. Regular files and inodes of a volume have their owner from the start.
- **Fix.** `copyAttributes` sets the owner first if the source has capabilities.
- **Test.** `TestLocalCopyKeepsCapabilitiesOfEveryType`.
- **Cost** (reasoned). Three more system calls for such an inode.
