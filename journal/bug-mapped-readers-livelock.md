# Two readers of a mapping livelocked

**Since.** Registration was [removed](writer-registration-removed.md) in version 4, with the tests that asserted it.

An independent test of the core found that two mounts which had a file open `O_RDWR` never completed a copy of two mapped pages.

- **Cause.** The registration of a writer put a round trip between a lease's grant and its first fill, so the recall always came first. Each lease then served one `READ`,
  and its eviction dropped the page that the copy still needed. 4f320e9 had the same race, in a shorter window.
- **Fix.** A recalled lease keeps serving fills that follow each other within 5 ms, for up to four rounds.
- **Test.** The script `mapped_readers_livelock`: 288 copies on each mount in 35 s, instead of none.
- **Cost (reasoned).** A recall of a mapped file takes 5 to 20 ms longer, plus those fills.
