// Package simulation runs whole clusters under faults in a deterministic simulation. docs/testing.md shows how to run it.
//
// Its tests build the program in the directory scenario with package rewrite, and start one process for each seed.
//
// # Packages
//
// Package (job):
//
//   - rewrite: Builds a temporary copy of the source in which go, channels, select, map order, sync, time, context and rand use
//     virtual. The product has no hooks for it.
//   - virtual: The scheduler. Each simulated process has its own clock, with a rate error of up to 2.4% and an offset of up to an
//     hour.
//   - scenario: The network, the disks, the faults, the workloads and the checks.
//
// Each seed picks its round trips, its disks' latencies, how slowly each client acknowledges recalls, two or three workloads and a few
// kinds of faults, which overlap for 16 s. Two seeds in five retain and return leases constantly. One in four starts at cluster
// the previous release's version, and is finalized during the faults. One in three takes and deletes snapshots. Each must hold a prefix of two chains of
// changes, whose steps run on random clients and in both shards. Half of the commands of each cut stall for up to 1.8 s, so the shards
// are frozen and sealed at different times. Two in seven create and delete a tenant with a quota, while clients fill its tree and move
// its directories. No close may fail for the quota, and the final usage must be exact.
//
// Faults (kinds):
//
//   - Network: Partitions, delays of up to 3 s, loss and resets. They hit a host, a region or a link, in one direction or both, and
//     all connections, half or those of one service.
//   - Nodes: Kill, power loss with none or half of the unsynced blocks, power loss of all three, graceful stop, empty disk, slow disk,
//     replacement by a fourth node, handoffs.
//   - Clients: Crash, close, and a session that expires while its append under a lock is in flight. One seed in five also holds a
//     region's messages from the start of a change until just after its failure.
//   - Any process: Pause; a goroutine that stalls for seconds before it starts or takes a mutex.
//
// Workload or check (promises):
//
//   - Names: 2, 4, 6, 7. Fails if: creates, replacements, renames, exchanges, removals, lookups and listings of four names are not
//     linearizable together, or a published file is incomplete.
//   - Attributes: 2, 4, 6. Fails if: the owner of an inode is not linearizable, while its parent moves.
//   - Overwrite: 1, 2, 4, 9. Fails if: the content of a file is not linearizable, or a write undoes one that was buffered later.
//   - Saves: 1, 7, 9. Fails if: creates in new directories, each from its open to its close, are not linearizable with removals and
//     lookups, or one lands after a later one.
//   - Publish: 6, 10. Fails if: a rename by a client that ignored the result of close publishes an incomplete file, or is not
//     linearizable.
//   - Upload: 7, 10. Fails if: the same happens with plain creates in two parts. A fault cuts off the region at such a create, and
//     other clients create its name.
//   - Link: 2, 6. Fails if: a symbolic link is not linearizable. It leads to the other workloads' directories, so regions lease them
//     as new trees.
//   - Append: 1, 2, 7. Fails if: a saved record is missing, torn, repeated or out of order, also in files that several clients race to
//     create.
//   - Spool: 2, 6. Fails if: the deliveries, claims, lookups and listings of a job in a queue are not linearizable.
//   - Lock: 3, 8. Fails if: a record that was appended under a lock on another file does not follow exactly what its writer had read,
//     also with one lock file per region in one directory.
//   - Follow: 2, 7. Fails if: what a client has read of its own unsaved appends is no prefix of the saved log.
//   - Failed changes. Fails if: in a workload that is linearizable, a change takes effect after its call has failed.
//   - Errors. Fails if: a call fails with anything but EIO, or before the first fault; a node fails, panics or logs an error.
//   - Progress: 5. Fails if: 30 s after the last fault, a call has not returned, or a client has not changed and read every workload.
//   - Final state. Fails if: the cluster does not become healthy at the latest cluster version, two replicas of a group differ, or
//     fsck finds a problem.
//   - Replay. Fails if: every eighth seed, run again with another GOMAXPROCS, differs in its hash of all scheduler steps, network
//     bytes and results.
//
// Code that the simulation links must block only in Go's own primitives. A blocking call inside the standard library, such as on an
// io.Pipe, needs a replacement in rewrite/symbols.go. The journal lists the planted bugs that the simulation catches.
package simulation
