# `Client.Chown` of a file with capabilities depended on write permission

- **Found by** an independent test of the connectors.
- **Symptom.** Under `WithCaller`, a non-owner got `EACCES` instead of `EPERM`, and `Chown(-1, -1)` failed. The new test also showed that the owner of
  a read-only file was refused, and that a non-owner's refused call removed the capabilities of a writable one.
- **Cause.** The [removal of capabilities](bug-api-chown-privileges.md) came first, and was checked as a `removexattr`.
- **Fix.** Ownership is checked first, and alone permits the removal. A non-owner's `Chown(-1, -1)` clears nothing, as in version 2.
- **Test.** `TestChownOfAFileWithCapabilitiesDependsOnlyOnOwnership`.
- **Cost** (reasoned). None. The removal is still its own commit, so a caller that loses the file during the call can remove the capabilities and get `EPERM`.
