# An expired buffer hid a later save

An independent test of data found that a mount that had been paused served its buffered writes to a new `open`, in place of another mount's later save.

- **Cause.** Reads overlaid the buffered changes without checking that their write lease was still valid.
- **Fix.** A read or `stat` waits for the commit of changes whose lease has expired.
- **Test.** The script `expired_buffer_hides_later_save`.
- **Cost (reasoned).** A round trip for the first read after a lease has expired.
