// Package raftgroup is the replication protocol of one node's Raft groups: the shards and the control log.
// Node and Applier take events and the time, and return work. They start no goroutine or timer, and reach
// the disk only through interfaces. Package rafthost runs them. docs/design/replication.md is the overview.
//
// # Commits
//
// A replica forwards its proposals to the leader. The leader sends entries to the followers while it syncs them, and then sends a
// notice that it has. A follower that has synced the entry and has the notice applies it at once, because the two are a quorum. This
// early commit makes a commit cost one round trip to the nearest region, wherever it was proposed. It is off at learners and during a
// configuration change.
//
// # Leaders
//
// Event (reaction):
//
//   - A follower has no message from a leader for 0.7 s: It campaigns. The other follower waits 0.3 s longer, so that votes do not
//     split.
//   - An election has no winner: The timeouts double from the second attempt, up to eightfold. They exclude the time of the replica's
//     own log writes, and allow twice that for the voter's.
//   - The leader's log writes, or its round trips to a voter, have taken over 0.5 s or failed for about 3 s: A replica that is fast
//     and reaches more fast voters gets the leadership. A node stays ineligible for up to 10 s after such a fault. Nothing moves if
//     all nodes are slow.
//   - A replica has no fast quorum by the same measure, and another has: It stops serving clients and releases its region lease. Its
//     mounts use another region until it has been fast for up to 10 s.
//   - The hub's replica has been connected, fast and caught up for 3 s: It gets the leadership.
//   - The link between the leader and a follower or learner is down: A replica that reaches more of them directly gets the leadership
//     after 0.75 s, or 3 s during the first 10 s of a term.
//   - The leader has applied nothing for 2 s although entries are committed, as with a hung disk, or is 15 s behind, or 2 s and
//     16 MiB: It transfers the leadership to a follower that is caught up. A shorter backlog moves nothing.
//   - An access to metadata/ has hung for 2 s: The node transfers all its leaderships, and kivo status reports it. After 30 s more it
//     counts as down.
//   - The leader's node gets SIGTERM, or its replica is being replaced: It transfers the leadership first.
//
// Round trips are measured four times per second on the connection that carries entries, so a path that passes only small packets
// counts as slow. So does one that keeps losing over a seventh of these probes.
//
// # Old, empty and corrupt disks
//
// Raft is unsafe if a replica forgets a vote or an entry. So every message between nodes carries the sender's boot and its count of
// log syncs, and the receiver stores them. A node that starts validates its disk: it asks each peer what it last saw, and exchanges no
// Raft message with that peer until it has found the answer in its own history. It waits 1 s for all answers, and then needs a witness
// for the peers that have not answered. A new cluster needs all its initial nodes, and kivo bootstrap.
//
// Finding (reaction):
//
//   - The disk is empty, or older than what a peer saw: Every replica rejoins under a new ID, as a learner. It votes once it has
//     caught up. An old disk first waits until the third region agrees with that peer, and one that already runs also until the peers
//     of its quorums do. Both wait until peers of one history have a quorum in the control log and in each of the node's groups, so
//     the real disk stays valid until then. A peer also reports the leaders among its own peers, so a drained node can show those
//     quorums.
//   - The data directory is a copy: It needs every node of the other regions as a witness.
//   - Disks of two regions are older than what a peer saw: Nothing is discarded. The two wait, or ignore the peer if they already run,
//     until an operator wipes the peer.
//   - state/ has a wrong checksum, or a truncated or missing file: The process restarts itself, moves the store to quarantine/, and
//     copies back every group that is readable. The others keep their logs and votes, and get the leader's state. After 3 s without a
//     leader, they get that of a candidate whose log is shorter than theirs, if it reaches the start of theirs.
//   - log/ has such damage: The process restarts itself, moves both stores to quarantine/, and continues as with an empty disk.
//   - A replica's state differs from both others: That replica rejoins under a new ID.
//   - Apply panics: That replica stops until the node restarts, with its log and state unchanged. The node logs the group, the index
//     and the stack.
//   - A read or a log write fails: The node exits. A failed flush or compaction is logged and retried.
//
// Replicas compare checksums of their state at one log index every 30 to 60 minutes, and on kivo node compare. The scans are limited
// to 16 MiB/s per node.
//
// Rejoining needs both other replicas of the group, and the old state is kept until they send a snapshot.
//
// # Witnesses
//
// A peer can confirm a disk only for the time in which it was in contact with that node. Nodes relay what they last saw of an
// unreachable node, so contact through a third counts too. Twice a second, a node stores for each reachable peer how far its own disk
// was 2 s of running time earlier. It starts without that peer only if a node of another region knows its disk at least that far. A
// peer that has since lost its disk confirms nothing, and peers of the same region are not awaited.
//
// East restarts, and west is unreachable (result):
//
//   - Europe was running, or all three stopped within about 2 s: East resumes.
//   - Europe stopped after west, or has since been in contact with west: East resumes.
//   - Europe stopped first, and east and west went on: East waits for west, or for kivo node trust-disk.
//
// An old disk passes only if it is an unmarked snapshot and, when it was taken, its node had had no contact with west for more than
// about 3 s beyond europe's last knowledge of it. Such a copy is exactly the disk of a node that stopped at that moment. When west
// returns, the history that east and europe continued prevails: west logs an error and discards what contradicts it, the replicas are
// compared, and KivoReplicaDiverged fires. So that the two histories share no term, a replica that starts without an answer from
// another replica of its group skips to a term derived from the wall clock.
package raftgroup
