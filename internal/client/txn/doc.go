// Package txn plans and coordinates the operations that change directory
// entries: mkdir, mknod, symlink, link, unlink, rmdir and rename.
//
// The client plans an operation from what it has seen of the namespace, and
// states that as the preconditions of a transaction. The shards check them, so
// a stale view costs a retry and never a wrong result. A transaction takes one
// commit, whether it has one participant or several.
//
// # Conflicts
//
// A participant with no intent logs a refusal before it reports one. A directory move between parents names the destination's
// ancestors as preconditions, so it cannot make a loop. It takes the control log's lock only after repeated conflicts.
//
// An operation that meets an intent or an unconfirmed upload gets a position in the queues of its keys, which are part of the shard's
// state. No later operation that conflicts with it passes it, except within two classes that hold no key afterwards: appends without
// unconfirmed chunks, and transactions of one shard together with attribute changes that need no lease. The position expires 2 to 3 s
// after the last proposal.
//
// Conflict (next step of the client):
//
//   - An operation of one shard is blocked: None. It waits for its turn.
//   - A parallel prepare meets another transaction or a queue, and fails: It prepares in ascending order of shards. Such prepares wait
//     for their turn, and cannot form a cycle.
//   - A name has held an unexpected inode twice, or is reserved: It waits for a reservation of the name while it holds nothing else,
//     and plans from the result.
//
// While a client holds a reservation or prepares in order, it defers recovery four times a second, for at most 10 s. That limit
// doubles whenever an attempt has reached it.
//
// # Placement of new directories
//
// A new directory stays in its parent's shard, unless one of these holds:
//
// Rule (example):
//
//   - It is at most 6 levels deep, and its parent and the parent's ancestors, the root aside, have held only directories and have no
//     name of the next two rules: /srv/shop/sessions.
//   - Its name has 2 to 4 decimal digits: uploads/2027/01.
//   - It has 3 siblings or more, and its name has 1 or 2 hexadecimal digits: cache/f/3a.
//   - It has 16 siblings or more: home/USER.
//   - It has 3 siblings or more, and the parent's shard has over 1.25 times the mean number of inodes, plus 1,024.
//
// Under the first rule, each of a directory's first 5 subdirectories has a shard reserved. These are consecutive, and differ from those
// of the directory's siblings and, as far as the shard count allows, of their subdirectories. The first 3 siblings go to their parent's
// reserved shard, so tmp, new and cur always stay together. So does a first sibling that is a date. The next 2, and a name such as
// sessions or locks, go to their own. Any other directory goes to the next shard in rotation that is not oversized (under the last
// rule: not above the mean) and has at most twice the mean rate of changes, plus 200 per second.
package txn
