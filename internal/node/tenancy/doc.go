// Package tenancy brings the shards in line with the tenants of the control log: it creates and deletes their rows, labels their
// trees and divides their quotas. The control leader runs it. All of its state can be rebuilt from the logs.
//
// # Shares
//
// The control log stores each tenant's name, root, state and quota. Each shard stores a row per tenant with its counters and its share
// of each limit, and updates it in the entry that changes a size. The control leader reads the changed rows four times a second,
// without a log entry. When a share runs low, it first lowers other shards' shares and then raises that one, so the shares never sum
// to more than the limit. Shards refuse the commands of an earlier leader. kivo fsck recounts the usage, and checks that every entry
// of a tenant's directory names one of its inodes.
//
// # Labels
//
// create labels the tree from the top down, and goes on if the command is interrupted or a node fails. Meanwhile a rename or link
// first labels both of its ends and their ancestors, at one commit each. Other calls do not wait. delete takes the same short time for any tree.
//
// # Checks of a tenant's requests
//
// Request (check):
//
//   - Reads, write leases, locks and changes by inode number, also in snapshots: Each inode has the tenant's label. Any other is
//     ESTALE, like one that does not exist.
//   - Transactions: Each shard checks its own inodes. The node also verifies the label and type of an inode of another shard before it
//     gets a name.
//   - New inode numbers: They are from a range that is signed for the session.
//   - Chunks: A read needs a ticket, which the node signs for the tenant when it returns an extent or opens the uploader's session.
//   - Any other call: It is refused unless internal/node/access/methods.go lists it.
//
// # Allowances
//
// Overshoot. A mount buffers growth only within an allowance for each shard: the least of the shard's unused share, 128 MiB, and 1/32
// of the limit but at least 1 MiB. So the usage exceeds --size by at most one allowance for each mount and shard that are writing,
// during a fault too. One writer in one directory stops at the limit exactly. --files is exceeded by at most the creates in flight.
//
// Reservations. A descriptor's truncation to 0 leaves the file charged with its previous size until the descriptor's release. An append
// that the kernel splits, and that exceeds the allowance, is charged before its first part returns. A session's end frees both.
// Each share also says how much of the shard's usage is above the limit, which a truncation leaves to its descriptor; see metapb.RefillRange.
//
// After kivo quota set has set or lowered --size, each mount can still use its previous allowance, which is 128 MiB for a tenant
// without a limit. Outside tenants there is no allowance. So a command that creates a tenant waits 3 s, until no mount can buffer
// without one; earlier writes count as usage from before the limit.
//
// A modified client can ignore its allowances. So a shard lets the writes and creates of a tenant's certificate wait once it is 4 GiB
// or 65,536 inodes above its share, until the tenant has room again. With 16 shards, such a client exceeds its limits by at most 64
// GiB and about a million files. Unmodified mounts reach that point only if more than 32 of them have each buffered 128 MiB for one
// shard. Their close then waits, and loses nothing.
//
// Latency. A save within the allowance takes no extra trip. A larger one waits for one commit per allowance, and near the limit each
// write waits for its own. A shard that has used its share waits about half a second for a larger one, or until the control log has a
// leader. So does a refusal that depends on other shards or on reservations: it needs a maximum that was computed after the request.
package tenancy
