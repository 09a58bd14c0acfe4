# Prometheus alert rules.
groups:
  - name: kivo
    rules:
      # A node is a target that has exported a node's metric, whatever its job. Its labels identify one that has never answered.
      - record: kivo:node_up
        expr: >-
          up{job="kivo-node"} or up{app_kubernetes_io_name="kivo", app_kubernetes_io_component="server"}
          or (up and last_over_time(kivo_raft_leaderless_groups[7d]))
      - alert: KivoNodeDown
        expr: kivo:node_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node is down. Its shards and chunks have two copies until it returns or is replaced.
      - alert: KivoNodeRestarting
        expr: changes(process_start_time_seconds[10m]) >= 3 and kivo:node_up
        labels: {severity: warning}
        annotations:
          summary: A node has restarted at least three times within 10 minutes. Check its log.
      - alert: KivoDiskFailed
        expr: kivo_disk_failed > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A node's disk hangs or fails. Its shards and chunks have two copies until it recovers or is replaced.
      - alert: KivoLinkDown
        expr: kivo_mesh_links_down > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node has no direct link to a node of peer_region.
      - alert: KivoNoLeader
        expr: kivo_raft_leaderless_groups > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A node knows no leader for some shards. It is cut off, or they have lost their quorum.
      - alert: KivoReplicaFailed
        expr: kivo_raft_failed_groups > 0
        labels: {severity: critical}
        annotations:
          summary: Applying a log entry panicked, and the replica is stopped. The node's log has the group, the index and the stack.
      - alert: KivoDiskUnconfirmed
        expr: kivo_raft_awaited_nodes > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A restarted node cannot rule out that its disk is an old copy, and waits. kivo status names the nodes that can.
      - alert: KivoRepairUnfinished
        expr: kivo_raft_rebuilding_groups + kivo_chunk_refilling_groups + kivo_chunk_lagging_groups > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A node has lacked current copies for an hour. kivo status shows the backlog.
      - alert: KivoChunkDamaged
        expr: kivo_chunk_damaged > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Damaged chunks have not been repaired from another region.
      - alert: KivoChunkMissing
        expr: kivo_chunk_missing > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Chunks of files have no reachable copy. kivo fsck lists them.
      - alert: KivoReplicaDiverged
        # increase() misses a count from before the first scrape or during a gap. A plain offset finds nothing at a failed scrape.
        expr: >-
          increase(kivo_raft_checksum_mismatches_total[1h]) > 0 or last_over_time(kivo_raft_checksum_mismatches_total[1h]) >
          (last_over_time(kivo_raft_checksum_mismatches_total[7d] offset 1h) or 0 * last_over_time(kivo_raft_checksum_mismatches_total[1h]))
        labels: {severity: critical}
        annotations:
          summary: The replicas of a shard had different checksums. Check the disks and memory.
      - alert: KivoDiskLow
        expr: kivo_chunk_free_bytes / (kivo_chunk_free_bytes + kivo_chunk_disk_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A node has less than 15% of its space left.
      - alert: KivoDiskFull
        expr: kivo_chunk_free_bytes / (kivo_chunk_free_bytes + kivo_chunk_disk_bytes) < 0.03
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A node has less than 3% of its space left. Writes are about to fail with ENOSPC.
      - alert: KivoDiskSlow
        expr: rate(kivo_raft_log_sync_seconds_sum[5m]) / rate(kivo_raft_log_sync_seconds_count[5m]) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Log syncs take more than 20 ms on average, which delays every save.
      - alert: KivoOverloaded
        expr: rate(kivo_shard_shed_requests_total[5m]) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A node keeps refusing requests, which clients send again.
      - alert: KivoCertificateExpiring
        expr: kivo_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A node's certificate expires within 30 days. Run kivo cert renew.
      - alert: KivoCloseFailed
        # increase() misses a count from before the first scrape or during a gap. A plain offset finds nothing at a failed scrape.
        expr: >-
          increase(kivo_mount_failed_closes_total[15m]) > 0 or last_over_time(kivo_mount_failed_closes_total[15m]) >
          (last_over_time(kivo_mount_failed_closes_total[7d] offset 15m) or 0 * last_over_time(kivo_mount_failed_closes_total[15m]))
        labels: {severity: critical}
        annotations:
          summary: A close failed, so a file was not saved. Shells ignore this error; the mount's log names the inode and the process.
      - alert: KivoMountRemote
        expr: kivo_client_remote_shards > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A mount uses another region's nodes because those of its own are unavailable.
