# A failed read returns part of a record (open)

**Found by** an independent check of recorded histories.

**How it shows.** A mount's session ends, or its daemon dies, during a read that spans a cached and an uncached page. The read returns the cached part, and no error. The bytes are right.

**Cause.** `filemap_read` copies the cached pages before it asks for the next, and reports an error only if it has copied nothing. A local disk with a bad sector behaves alike.

**Not fixed.** The daemon gets no request until that copy is done. Only direct I/O for every reader avoids it, which gives up the page cache. A [build with it](stronger-statements.md) passed the script once, and was not adopted.

**Test.** `history/failed_fill_returns_partial_record`, expected to fail.
