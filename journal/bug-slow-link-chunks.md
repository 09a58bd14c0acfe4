# A mount with a round trip above 1.5 s could read no chunk

- **Found by** an independent test of file data.
- **Symptom.** With 800 ms of delay on a mount, its session lived, but reading 100 KB failed with `EIO` after minutes.
- **Cause.** The fixed probe timeout declared all nodes down, and no probe could succeed.
- **Fix.** A node that is down is probed with the longest timeout at which a session lives. One that answers late is slow: it is used last, and its timeout follows its last probe. It stays slow for 10 s, because under packet loss most probes are prompt. With 20 and 30% loss on its node, a mount finished 44 and 113 saves of 300 KB in 40 s, against 1 and 41 without that period (one run each); one save still took 22 s.
- **Test.** `regression/data/slow_link_makes_chunks_unreadable.py`.
- **Cost** (reasoned). A slow node is probed continuously, like one that is down.
