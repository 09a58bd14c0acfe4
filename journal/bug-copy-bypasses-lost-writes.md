# `kivo cp` replaced a saved file with one that had lost its writes

- **Found by** an independent test of the clients, which killed a daemon while a new file was written.
- **Symptom.** `cp` got `EIO`, but `kivo cp` and `kivo sync` published the incomplete file, and exited with 0.
- **Cause.** The command reads through a client of its own. Only the mount's client knows which files it refuses.
- **Fix.** A mount that refuses any file is not bypassed. The request that commits its buffers also runs `CheckFirstSave` for each loss, and the command falls back to system calls if that fails.
- **Tests.** `connectors/cp_replaces_saved_file_with_lost_file`. A second script, in which `sync --delete` took the placeholder of a lost create for an absent file, lost its trigger with the placeholders.
- **Cost.** None without a loss. While the refusal lasts, the commands that start on that mount are slower.
