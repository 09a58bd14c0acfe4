# Listings and backups failed with thousands of tenants

- **Found by** an independent test of the stated limits.
- **Symptom.** With about 6,000 tenants in one directory, `kivo quota list` and `kivo backup create` failed with `EIO` after 30 s.
- **Cause.** The path of each tenant took its own scan of the parent directory.
- **Fix.** `Host.GetPaths` locates each ancestor once, and finds up to 4,096 names in one scan.
- **Test.** `operator/many_tenants_fail_listing`, in which many other entries stand for the thousands of tenants that take minutes to create.
- **Cost.** The path of one inode takes two requests for each level instead of one.
- **Not changed.** A listing that takes over 0.5 s is still repeated in the other regions.
