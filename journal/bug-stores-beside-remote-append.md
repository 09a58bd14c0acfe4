# Mapped stores beside another mount's append

Independent tests of the mount found three effects of another mount's append to a mapped file: a store to the header zeroed the
appended records, a store beyond the old size was lost, and `sendfile` returned zeros after `fallocate`.

- **Cause.** A fill left the kernel's size unchanged. Write-back ends at that size and zeroes the rest of the page.
- **Fix.** The first fill under a mapping's write lease raises the size. No other mount changes it until the lease ends.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `stores`; the script `fallocate_zeroes_mapped_append`.
- **Cost (reasoned).** One read of the attributes, and at most one notification, per lease.
