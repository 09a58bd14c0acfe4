// Package control implements the control log: the cluster map, client sessions,
// inode ranges, snapshots and the directory-move lock. Every node runs a Service, and the
// three that hold a replica serve the others. docs/design/sessions-and-locks.md is the overview.
//
// # Sessions
//
// A token is an HMAC of the session ID, so any node checks it without a round trip. Nodes relay renewals in batches to the leader,
// which acknowledges a batch once its entry has committed. Every replica times each session from the last renewal that it applied, so
// a change of leader restarts no term. Time without a leader does not count. An expiry applies only in the Raft term that decided it.
//
// # Open unlinked files
//
// Before unlinked inodes are collected, the control leader runs a round: each session reports the inodes that it has open, in pages of
// 32,768 that travel with its renewals. A mount first fetches the round's candidates, evicts them from its kernel, and also reports
// the files that stay there. A round waits for every session to report or be fenced. The control log keeps an expired session as
// departed until its client returns, or until one leader has waited 30 s. When a session is gone without a report, the round also asks
// all newer sessions, which include its successor or its mount's restarted daemon. That happens at most twice in a round, so no mount
// can stop collection. A client that stays away longer, or whose sessions expire three times in a row before they report, gets ESTALE
// on such files.
//
// # Clients of a discarded history
//
// A volume that resumes from old disks issues inode numbers and log indexes again. So each Raft term of the control log is an epoch
// with a random ID, and a client presents the epoch and index of its last renewal when it opens or renews a session, attaches to a
// node or uploads. If the last 4,096 epochs lack that position, the client is refused permanently. So is a client that has seen an
// entry of a shard that a later term has replaced. Session IDs, which are part of chunk IDs, skip a random number below 2³⁶ in each
// epoch.
package control
