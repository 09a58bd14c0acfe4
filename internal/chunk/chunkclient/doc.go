// Package chunkclient uploads and reads chunks. It prefers the nodes of its own
// region, and retries through other regions while those fail.
//
// # Classes, probes and checksums
//
// Chunks are small up to 256 KiB, medium up to 2 MiB and bulk above. Each class has its own connections, memory and segment writers,
// so a save does not queue behind large files. Uploads, forwards and reads travel in batches on long-lived streams.
//
// A client whose request has had no answer for 300 ms probes the node. After 1.5 s without a reply it uses another region until the
// node answers again. A node of its own region must first answer every probe within 100 ms for 1 s, for which the client waits at most
// a minute. In its first 2 s, a store refuses the uploads that it cannot yet acknowledge, so that they go to another region at once.
// For 10 s after any probe that took 1.5 s, as under packet loss, a node is used only when no other is left. A node drops its streams
// to a peer 750 ms after the mesh has lost the link.
//
// A chunk's checksum is the XXH3 of its table, which holds the XXH3 of each 32 KiB block. A read returns the table and the blocks that
// overlap the range, and both the node and the client verify them. If the local copy is missing, damaged or unreachable, the client
// reads from the nearest other region.
//
// # Choice of a placement group
//
// Each node reports a weight from 0 to 32 to all others every second. It falls while the node's links or disk queue for longer than
// the median of its region, and once less than a fifth of its space is free. A writer skips groups with a node that is down, full or
// unable to acknowledge, and groups in which no two working nodes have a direct link. It prefers groups in which two working nodes can
// refuse an upload, then colocated groups, and draws from the rest by the product of their weights. It refreshes its view when an
// upload's result shows that the view has changed, and otherwise every 5 to 10 s. kivo_chunk_weight shows which nodes are being
// avoided.
package chunkclient
