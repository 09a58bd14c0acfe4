// Package retention decides which leases a region retains through other
// regions' writes. Its answers affect speed only. It has no I/O, clock or goroutines of its own.
//
// N below is the round trip to the nearest other region.
//
// # Policy
//
// Each replica decides for its own region, from the measured round trips. It keeps a balance for each lease, in units of its N.
//
// Event (balance):
//
//   - A read that goes through the log; one that the retention has made local: +2; +1. Either is +4 if the region wrote the subtree in
//     the last 10 s, and counts four times in the hub.
//   - A write from another region: minus the delay that this region adds, at least 1/64. Overlapping writes of one mount count once,
//     and of all mounts until the lease is retained. The create and the first save of a file count as one write.
//   - Each second: −0.25.
//   - A listing leaves many new files unleased, or a write recalls many cached names: raised to at most 15, so that the next read
//     decides.
//
// Decision (rule):
//
//   - Retain: at 16, after 5 s with the region lease and without lag. The balance then starts at 16, and is at most 64. A quiet
//     subtree gets an ordinary lease.
//   - What is retained: the entries of the directory that is read, so writers of its subdirectories are not delayed. A subtree, other
//     than the volume's root, counts reads only while they move between its subdirectories.
//   - A subdirectory that is not quiet: is retained whole when a lookup leads there from a retained directory, with the credit of one
//     read.
//   - Return: when a write leaves the balance at 0, after 10 minutes without a read, or when the replica twice lags the others by over
//     250 ms. Lag counts, here and in a write's delay, only while another replica has spare capacity.
//   - Damping: a retention that cost more than it saved doubles the threshold, up to 2,048. Three minutes undo one doubling, and a
//     retention that pays undoes all.
//
// A return keeps the keys that mounts cache, up to 8,192, and first recalls the rest. Reads of the subtree wait once for its
// confirmation, about one trip.
package retention
