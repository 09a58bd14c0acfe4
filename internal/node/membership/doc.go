// Package membership changes the cluster map. A controller on the control
// log's leader marks nodes out and in, and moves replicas between the nodes of
// a region; administrators add, drain and remove nodes.
//
// # Moves
//
// A node is down while it is unreachable, or its disk has completed no synced write for 30 s. Periods of less than 10 s in which it is
// up do not reset the timeout. Each of the control log's nodes counts it, so a change of leader does not either.
//
// A controller on the control log's leader makes the fewest moves that reach these shares. Shares ignore differences in capacity, so
// give the nodes of a region equal disks.
//
//   - A Raft group is copied to a learner while the old node serves. The map then assigns the new node, and one joint configuration
//     change swaps the voters. The swap counts as finished, and the old replica is deleted, once a majority and every connected voter
//     have stored its end. Until then a group whose old voter is lost needs both other regions. A node receives at most 4 groups at a
//     time.
//   - A placement group is reassigned at once and refills from the other regions. A node receives at most 32 at a time from live
//     nodes. The old node keeps its copy until all three new ones are complete.
//
// Nothing moves off a live node while one of the group's three copies is down or incomplete, unless that node and the nodes of the
// incomplete copies are full. A placement group moves only if its new node is then at most 90% full, or 100% in a drain; otherwise it
// stays, also on a node that is out. Two lost nodes of a placement group may have the only copies of a chunk. The group leaves them
// once the controller has found on its third node every chunk that a shard refers to. That node reads each and verifies its checksums.
// If one is missing or damaged, or the third node has restarted meanwhile, the group stays until one of the two starts. A group with
// one lost node needs the same check while another of its nodes is refilling. Copies on lost nodes never count. A drain or removal of
// the lost node skips the check if no other node of the refilling one's region can have the missing chunks.
//
// # Colocation
//
// A placement group is colocated if each pair of its nodes shares a shard, so that losing any two of them also stops a shard. In a new
// cluster with equal regions and no more nodes per region than shards, all are. Otherwise the controller swaps the nodes of two groups
// whenever more pairs then share a shard, one swap per node at a time. Equal shares can leave some groups over.
//
// Writers use another group only if one of its nodes has no shard, or if all colocated ones are full or lack a quorum. There, two
// nodes that share no shard need the third copy:
//
// The third node (the two others):
//
//   - works: wait for its copy.
//   - is unreachable or hung, and a safe group has space: refuse the upload, and report the group as unready. A writer with an older
//     view moves to another group after 3 s.
//   - is unreachable or hung, and no safe group has space: acknowledge, so that a region's failure never stops uploads.
//   - fails during the upload, or is 4 s or two budgets behind: acknowledge.
//
// A group is safe if it has three working nodes, or two that share a shard. Colocation makes a loss of file data less likely, but does
// not exclude it: any chunk that has only two copies is lost with those two disks.
package membership
