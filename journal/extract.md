# Extracting archives

**Problem.** A plugin update of 1,938 files took 643 s from east and 1,377 s from europe, because `unzip` makes each durable call in turn, and readers saw a half-updated tree meanwhile.
The goal was 2,000 files in under 3 s from any region, published by one rename. [Copying](../docs/guide/copying.md#archives) has the rules, and [Benchmarks](../docs/benchmarks.md) the times.

| Option | Verdict |
|---|---|
| Unpack into a local directory, then `kivo cp` | Not built. Names of the archive would reach a real file system, where a symbolic link can redirect a later entry. |
| Stream entries into batches as they are decompressed | Not built. An error in the last entry would come after thousands of commits, and tar has no order that groups a directory's files. |
| **An index in memory, the contents in one unlinked file, and the index as a source of the bulk copy** | Chosen. Every check precedes the first commit, and batches, hard links and permissions are those of `kivo cp`. |

**Depth costs more than the number of files.** The copy makes a directory, commits its files, and only then makes its subdirectories; on the way back each level sets its times after all levels below.
That is about five trips for each level. For an extraction, subdirectories now start beside the files once an ancestor has files, which already keeps them in its shard, and a directory's times are set beside its subtrees.
For 1,875 files in 12 levels from europe, on a machine at a load average of 100 to 200, the two changes together went from 5.7 and 5.4 s to 3.4 and 3.4 s. They were not timed apart.

**An empty input must be an error.** Go's tar reader takes no bytes, or an archive that is cut between two entries, for a complete one. With `--replace` a failed download would have emptied the destination.
The reader therefore requires an end marker and one entry.

**Leftovers are not collected.** A later run cannot tell a dead run's directory from a live one's, and removing files from a live one would let that publish a part of its tree.
