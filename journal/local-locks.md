# Locks without the log

## Problem

PHP locks a session file that only one region uses, about once per request and seconds apart. Each lock cost a commit:
33 / 33 / 73 ms in east / west / europe, against 1 ms for CephFS beside its metadata server. A replica could grant the lock from
memory, but then nobody else knows of it when that replica fails, and a surviving mount must not lose it.

## Options

| Option | Verdict |
|---|---|
| Logged locks only | Built before, and measured below. One commit per lock. |
| Keep the logged lock for minutes instead of 1 s | Reasoned only. It does nothing for a new file or a second mount, which then pays two commits, and a dead mount blocks everything that it ever locked. |
| Grant locally, and log in the background | Reasoned only. A takeover between the grant and its entry gives the lock to a second holder. |
| Treat the lock as a write lease, which lapses in 3 s | Reasoned only. A mount whose region's node dies would lose locks that it holds. |
| Freeze all locks of a failed region's subtrees | Reasoned only. It delays shared directories that never had a local lock. |
| **Delegate directories in the log, enroll sessions, and freeze only those directories until their sessions have withdrawn** | Built. |

The scope is the directory in which a file was created. With the current parent, a rename would carry a locked file out of the frozen set.
A claim after 250 ms keeps long holds listed and reclaimable. A contested directory stays with the log for a minute, because each yield
costs the contender up to three trips.

## Both designs under faults

Nine server and six client virtual machines, 12 mounts, 170 s, one run each (logged `a569504`, local `2be9f3d`). Per region: 400 session files,
144 locks/s held for 5 to 50 ms, and 36 plain saves/s. A mount was killed every 20 s, six times, and then west was cut off for 20 s.
A request within a site takes over 3 ms on these machines. East's node ran at about 80% of its cores in both runs.

| | Logged | Local |
|---|---|---|
| `flock` on surviving mounts during the kills, p50 in ms (east / west / europe) | 69 / 45 / 79 | 23 / 4.0 / 2.3 |
| The whole request, p50 | 158 | 102 |
| Of 55,000 locks, those over 1 s; over 5 s | 1,798; 276 | 1,609; 247 |
| Longest save of a file that nobody locks: kills; cut | 3.1 s; 3.4 s | 3.1 s; 3.4 s |
| Locks lost or calls failed on surviving mounts | 0 | 0 |
| East locks west's files during the cut: p50; over 5 s | 0.15 s; 23 of 229 | 5.0 s; 118 of 242 |
| Requests in the cut-off region that got a lock and then failed | 21 | 297 |

We expected killed mounts to be the price. They are not: a logged lock is also kept for 1 s and waits for the session. The price is
a cut-off region, which is rare and already fails that region's calls, so local grants are the default and the only mode.

## The write right follows the lock

A lock recalls other mounts' write leases, so its new holder needs the write right. Median `flock` in ms on a quiet host, with three regions taking turns:

| | East after europe | West after east | Europe after west |
|---|---|---|---|
| Version 1, without write leases | 104 | 96 | 177 |
| The grant moves the right, and the last holder's region confirms after it has applied that (busy host) | 148 | 100 | 198 |
| The entry that returns the lock is that confirmation | 105 | 96 | 177 |

On a virtual machine with two mounts taking turns on a file of europe, the mean was still 143 against 122 ms; the cause was not found.
A request for the right after the grant would add a whole commit, and was not measured.

## Failures

- A request that had queued got a lease with locks from a replica that had lost its region lease meanwhile: two holders under a partial partition.
- A withdrawal ended the lease of a create that its client still used.
- A snapshot that covered the region's own expiry left idle clients enrolled, so the freeze had no end.
- A silent holder blocked a handoff, and with it every file of the subtree for 10.5 s. A lapsed lease now excludes only on its own replica.
- A file that was merely created in a delegated directory kept an irrevocable lease until its last close. The client now returns it at the commit.

Review found all five. The random fault test found none of them, since it has no snapshots or partial partitions.

## Single files

Shopping carts and sessions of all regions often share one directory, while each file stays in one region. That directory is contended for good, so each update paid a commit for its lock.

| Option (the rejected ones by reasoning) | Outcome |
|---|---|
| Let whichever region has the file's write right grant its locks | New files would qualify at once. But a right moves past a silent holder, which is safe only because no other replica grants that lock. |
| Delegate a file at its first lock | A file that each region locks once would cost every later region a yield, and files that are never locked again would fill the table. |
| Keep the candidates and cool-downs in the replicated state | Every logged lock would store a record. |
| **Each replica remembers the logged requests, and marks its region's second one** | Chosen. Apply checks only what safety needs. A restart forgets the history, which costs one more logged lock. |

The scope is the file's own inode, so contention, yields, enrollments and freezes are those of directories, and clients did not change. A region other than the owner used to
give up the write right when it returned a lock. It keeps that of a delegated file, or the next local lock would take a trip for the right.

The worst p50 of three runs that alternated with `66584f3`, on a shared 32-core host at a load average of 14 to 71, in ms (east / west / europe):

| Open, `flock`, read, write and close | |
|---|---|
| Before | 67 / 68 / 167 |
| After, from 8 to 14 s after the files were created | 35 / 36 / 95 |
| After, from 24 to 28 s (one run) | 34 / 35 / 75 |

West retains the directory while the files are created, and europe's commits take 90 ms until their cost has used up that balance.
Other regions' retained leases could omit a delegated file from its next write on, as they omit an unsaved one. That was not built: a file that one region updates under a lock and all others read,
such as a cache file, would lose its local reads.

**Cost.** The first lock of another region on a delegated file waits for the yield: up to three more trips, at most once a minute per file. When a region is cut off, the files that
it locked within the last minute are frozen for up to 10 s, where a logged lock blocked only those of the last second. Each delegation ends with one more entry.
