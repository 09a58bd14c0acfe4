// Package router is the connection layer of a client. It keeps a session open,
// follows the cluster map, and routes each request to a usable shard replica.
//
// A Session is the unit of exactly-once execution. Its requests are resent, in
// order, until they are answered or the session ends, and never under another
// session. A Router replaces a session that has ended with a new one.
//
// A shard stores the results from a session's oldest unfinished operation on. After
// 64,512 of them, further operations wait in the client until that one finishes.
//
// # Choice of a replica
//
// A client keeps one stream per node that it uses, with a heartbeat every second, or every 400 ms while a request is overdue or a
// lease is short. A slow answer causes no resend, and a refused request is resent after a random delay that grows to 1.6 s. Such a
// resend holds 32 requests, and more as far as the replica has answered or kept the previous ones. A shard
// moves only to a replica that the client has seen healthy. A move resends the unanswered requests in order, and voids the shard's
// cached facts.
//
// The shard's replica (the shard moves):
//
//   - is local, answers slowly or refuses requests, and renews the client's lease: never.
//   - is disconnected or absent: at once.
//   - is silent, stalled, or renews too late: 0.4 s before the lease ends if the client has write leases there, so that their changes
//     commit; otherwise 0.4-0.8 s after. That is at most about 3.5 s after the fault. A remote replica that keeps sending and reports
//     no stall gets 5 s per heartbeat.
//   - is in another region, and all its responses have taken about 0.6 s or more for 2 s: to the third region, in every second
//     session. It tries the nearer region again after 30-60 s.
//   - is in another region, and the local one is healthy and answers within 0.6 s: back, after a random 1.0-2.4 s.
package router
