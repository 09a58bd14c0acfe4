# Client.Chown kept set-ID bits

- Found by: an independent test of the connectors.
- Symptom: `Chown(path, 0, 0)` of a user's file with mode 06755 left it set-user-ID root, with its capabilities.
- Cause: on a mount the kernel asks for the clearing; nothing did for the Go API.
- Fix: `Chown` and `Lchown` remove a non-directory's capabilities, then clear the bits in the commit that changes the owner.
- Test: `connectors/api_chown_keeps_set_id_bits`.
- Cost (reasoned): one read of the extended attributes, and one more commit for a file with capabilities.
