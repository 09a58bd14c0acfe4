// Package bench offers load to a volume at a fixed rate, times each request
// from when it was due, and verifies every answer.
//
// A coordinator process creates the directories, starts the client processes,
// merges their samples, and finally reads back what was acknowledged as saved.
//
// # Workloads
//
// The default rate and number of clients depend on the workload, because Linux runs one create per directory and mount at a time, and
// one rename between directories. So each client of save uses 8 directories in turn (--directories), and save-shared and spool offer 2
// requests per second and region.
//
// Latency case (each request of the region's one client, evenly spaced):
//
//   - private-writes: saves and overwrites a file, appends to a log and closes it, and syncs 4 KiB. Per second: 1.5.
//   - private-log: appends a record without a sync, and reads it. Per second: 10.
//   - shared-single-save: saves in a directory that all regions use. Per second: 3.
//   - shared-gallery: lists such a directory, reads its new files, checks a name and saves it. Per second: 2.
//   - shared-lock: locks and updates one of its own files there. Per second: 2.5.
//   - published-tree, published-link: scans the other regions' new trees, with a missing name beside each file. Every 30th builds a
//     tree of --directories (9) instead, publishes it by rename or by a link, and removes an old one. Per second: 10.
//   - reads-amid-saves, with 4 clients and Poisson arrivals: saves in one directory of the region, or checks a name and reads an old
//     file there. Per second: 110 and 50.
//
// A scan is timed from its first use of the published name.
//
// Floors come from the round-trip times and leave out transfer time, so saves of up to 256 KiB also have a row of their own. On
// mounts, a commit in a shared directory includes every region's confirmation, and a save there is at least two commits to the nearest
// region. A rate too low to make the regions retain the directory can fall below that floor. The JSON has mergeable histograms, the
// latency per second of the main operation, of all and of the failed ones, and the counters of nodes and mounts. Requests that reached
// the servers are counted from the nodes' metrics (--metrics); the other operations were cache hits.
//
// programs and programs-shared replay the calls of WordPress, PHP, Maildir, tar and rsync, with a floor of one commit to the nearest
// region per durable call. scripts/trace/trace.py counts the trips of the programs themselves.
//
// publisher request (share):
//
//   - stat, read, or missing-name probe of 400 code files, Zipf-skewed: 25%, 15%, 15%. Used from: all regions.
//   - Read of a recent image; each image is announced to three other processes of its host: 25%. Used from: one region.
//   - Save of a rendered image in 64 hashed directories: 8%. Used from: one region.
//   - Upload into one date directory, and delivery of a job to a spool by rename: 2%. Used from: all regions.
//   - Listing of the spool, up to three attempts to claim a job by rename, and a read of its upload: 2.5%. Used from: all regions.
//   - Open, flock, read, write and close of a session file: 3%. Used from: one region.
//   - Write of 4 KiB and fsync: 4.5%. Used from: one client.
//   - Save of 64 MiB: 0.02%. Used from: one client.
//
// A consumer lists the whole spool for each job. With --keep-listing it works through its last listing until it loses a claim, as a
// queue runner does.
//
// A client's requests share its workers, so under overload they all wait behind its renames, which Linux runs one at a time. With
// --spool-concurrency, the same uploads and consumers get workers of their own.
//
// With --mount-each, a process that leaves under --churn also unmounts, and its successor starts with a new session and an empty
// cache. A killed process's mount is killed with it, so its leases and locks must expire. --cached-files and --held-locks give each
// client state that a failover must preserve.
package bench
