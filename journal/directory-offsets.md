# Directory offsets that survive changes

An offset was the index of an entry, and a seek read the directory again up to it. After ten earlier names were unlinked, `seekdir`
skipped ten entries. Each unfinished listing also collected its pages privately for the cache, so 100 of them exceeded 1 GiB.

| Option | Verdict |
|---|---|
| A hash of the name, as ext4 does | Needs entries stored in hash order: a new format, and no listing in byte order. |
| Remember every returned name | 100 streams of 250,000 names is the memory problem again. |
| **The shortest start of a name that the next name lacks; four bytes in the offset, the rest in a table** | Built. 100,000 numbered names need under 100 prefixes. |

The worst case is names that come in pairs with a long common start, which need one prefix per pair. Past 64 MiB per mount the oldest
are forgotten, and a seek to one fails instead of guessing.

Since a position is now a name, a stream needs no page to continue. Only the 128 most recent keep one, and unfinished listings are
collected inside the cache, where its capacity bounds them.
