# A hidden caller's lookup starved on a name that kept changing

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

- **Found by** an independent test of the [fix for outdated aliases](bug-hidden-open-loses-two-races.md), which caused it.
- **Symptom.** While three mounts kept replacing a name, an `open` of it blocked for all 20 s, and so did `stat` of other names in its directory.
- **Cause.** The lookup started again whenever the name had changed during its probes.
- **Fix.** It starts again only once, and then gives the single-use node, as before that fix.
- **Test.** `mount/hidden_lookup_of_replaced_name_starves`.
- **Cost** (reasoned). A name that changes during both attempts can spend the caller's retry.
