# A bulk command ignored a `chmod` and a search permission

- **Found by** an independent test of the connectors.
- **Symptom.** An unprivileged `kivo cp -r` made 57,000 creates after root had closed the directory. It also read through a symbolic link in a directory that it could not search.
- **Cause.** A directory's permissions were read once, and a batch's creates named no caller. Only the ancestors of a resolved path were checked.
- **Fix.** The batch's guard names the caller, so apply checks each create and the search permission of the path. Reads check the current permissions. Path resolution checks each directory that it searches.
- **Tests.** `TestPathNeedsSearchPermission`, and `regression/connectors/cp_ignores_search_permission_and_chmod.py`, also with `--path`.
- **Cost** (reasoned, not timed). A copied directory gets its attributes after its whole subtree.
