# No alert for an early failed close

An independent test of operations found that `KivoCloseFailed` never fired for a `close` that failed before the mount's first scrape.

- **Cause.** The counter's first sample was 1, so `increase()` was 0. The alert on checksum mismatches had the same fault.
- **Fix.** Both also fire for a positive series that did not exist at the start of their window.
- **Test.** The script `early_failed_close_raises_no_alert`.
- **Cost (reasoned).** After a gap in the scrapes, an old count fires again for as long as the gap lasted, at most one window.
