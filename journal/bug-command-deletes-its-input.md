# A command deleted its source, repository or key

- **Found by** independent tests of tenants and of backups. The cases of the key, the bind mount and the archive were found by reading.
- **Symptom.** `kivo sync --delete` from a tenant's mount to a directory above that tenant deleted all source files. `backup restore --to-local --delete` deleted a repository below the destination.
- **Cause.** The only guard was a search for the destination among the source's ancestors. That list ends at the root of a tenant or bind mount, and a backup has none.
- **Fix.** A run never removes, replaces or fills an input. `checkNotInput` enforces that by inode at each such change, for source directories, the repository, the key and the archive.
  The check of the operands knows where a list of ancestors is incomplete. It continues the list through the other operand's client, or else searches that operand's directories.
- **Tests.** `connectors/sync_deletes_source_in_tenant_mount`, `connectors/restore_deletes_its_repository`, `connectors/command_changes_its_own_input`.
- **Cost.** With an incomplete list, one more list of ancestors, or without a client one listing of each directory of the other operand. A local restore makes one `stat` per deleted file.
