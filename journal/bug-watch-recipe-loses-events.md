# The manual's loop for `kivo watch` lost events

**Found by** an independent test of the manual's procedures.

**How it showed.** The loop was stopped during a backlog. After its restart, 35 of 40 files never had an event, and there was no gap.

**Cause.** `>cursor` emptied the file before `jq` started, and an empty cursor starts at the present. The loop also went on after a line had failed, and saved the next line's cursor.

**Fix.** The saved cursor is always that of the last line of an unbroken series of successes: the loop replaces it by a rename, and ends at the first failure. That costs a `sync` per line.

**Test.** `regression/programs/watch_recipe_loses_events.py` runs the manual's text.
