# A new tenant takes a file with an outside link

- **Found by** a review of the manual, and then shown on real mounts. It is open.
- **Symptom.** A file had names inside and outside a directory that became a tenant. A mount with the tenant's certificate changed what the outside name showed.
- **Cause.** The labelling gives the tenant every inode that an entry of its tree leads to. An inode does not know its other names.
- **Options** (reasoned, not built). The creation could count the entries of each file with several links, and fail if one lacks any. The tree stays in use and its directories are in many shards,
  so the count needs a snapshot, or the boundary must hold first. A check in the command alone would miss a link that is made during its walk. Both refuse a directory that version 4 accepts.
  Replacing the inside names by copies would separate the open descriptors of a tree in use from their names.
- **Test.** `regression/operator/tenant_changes_file_with_outside_link.py`, an expected failure.
