# A slow hub kept every leadership and ended all sessions

- **Found by** independent tests of consensus, locks and power loss.
- **Symptom.** With 600 ms of delay, 800 ms syncs or large packets dropped on the hub's node, saves failed with `EIO` in the two healthy regions for as long as the fault lasted.
- **Cause.** Heartbeats are small, need no sync and keep their interval under any delay, so nobody campaigned, and the leader's score ignored latency. The relay of a renewal was cancelled after 1 s, so no renewal finished once a commit took that long.
- **Fix.** Each node rates its log writes, and the round trips of the connection that carries entries (`raftgroup/latency.go`). A leader gives way to a replica with more fast voters, and tells it to campaign even if no acknowledgement arrives. The thresholds for leaving and for entering differ, so nodes that slow down together move nothing. A slow relay of renewals continues beside the next attempt (`process/hedge`), and batches overlap.
- **Test.** `regression/consensus/delayed_hub_stops_healthy_regions.py`, `slow_hub_disk_ends_all_sessions.py`, `regression/locks/slow_hub_node_expires_all_sessions.py` and `regression/power/mtu_black_hole_at_hub_stops_all_regions.py`. `rafthost/degradation_test.go` sweeps delay, congestion and sync time from 0.1 to 4 s and loss from 5 to 100%, on a leader and on a follower.
- **Failed attempt.** Counting only late probes left a leader with 30% loss in place, at a mean commit time of 827 ms in virtual time. A skipped probe now counts too. With 25% loss on a follower, the leadership went back and forth between the two healthy nodes (up to 70 changes of leader among five groups in one run), so a leader that still has a fast quorum now waits longer early in its term.
- **Cost** (reasoned). Eight small messages per second and peer. The hub gets its leaderships back up to 10 s later after such a fault.
