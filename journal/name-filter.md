# A name filter for directories of any size

**Problem.** Each create proves its name absent, on every replica. One Bloom filter of 512 KiB per shard answered that. It was cleared at 393,216 names, and
a scan covered only 131,072 per directory. The peak's upload directory reaches that size after 300 s. From then on 68% of its creates read Pebble under the mutex.

**Change.** A directory's filter is a list of segments, each for a range of names. A flush scans a segment again when it is full, and splits it above 20,480 names.
That costs about two scanned keys per create, outside the mutex, and also forgets deleted names. The old segment answers until the new one is ready.
Above 16 MiB per shard, about 5 million names, the least recently used eighth is unloaded. Above 4,096 directories, the least recently used quarter is.

**Gain.** `TestFilterAnswersMissesAmongAMillionKeys` requires under 0.01 reads per create in each step from 100,000 to a million names, and under 5 bytes per name.
A restarted replica loads up to 20,480 names of a directory per flush, so a million take 50 flushes. A run of one minute gains nothing.

**Not chosen.**

- A larger single filter only moves the limit, and a spool's deleted names would still fill it.
- A chain of filters of growing sizes needs no second scan. Its false positives and cache misses add up, and it can only be dropped whole.
