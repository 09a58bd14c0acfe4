# For promtool test rules. In each test, instance a must fire and instance b must not.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="kivo-node",instance="a"}', values: 1x64 0 1 0 1 1 0}
      - {series: 'up{job="kivo-node",instance="b"}', values: 1x64 0 1x4}
      - {series: 'process_start_time_seconds{job="kivo-node",instance="a"}', values: 1x63 2 stale 3 stale 4 4 stale}
      - {series: 'process_start_time_seconds{job="kivo-node",instance="b"}', values: 1x63 2 stale 3x4}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoNodeRestarting", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="kivo-node",instance="a"}', values: 0x70}
      - {series: 'up{job="kivo-node",instance="b"}', values: 1x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoNodeDown", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_mesh_links_down{job="kivo-node",instance="a"}', values: 1x70}
      - {series: 'kivo_mesh_links_down{job="kivo-node",instance="b"}', values: 0x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoLinkDown", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_raft_leaderless_groups{job="kivo-node",instance="a"}', values: 3x70}
      - {series: 'kivo_raft_leaderless_groups{job="kivo-node",instance="b"}', values: 0x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoNoLeader", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_raft_rebuilding_groups{job="kivo-node",instance="a"}', values: 0x70}
      - {series: 'kivo_raft_rebuilding_groups{job="kivo-node",instance="b"}', values: 0x70}
      - {series: 'kivo_chunk_refilling_groups{job="kivo-node",instance="a"}', values: 5x70}
      - {series: 'kivo_chunk_refilling_groups{job="kivo-node",instance="b"}', values: 5x30 0x39}
      - {series: 'kivo_chunk_lagging_groups{job="kivo-node",instance="a"}', values: 0x70}
      - {series: 'kivo_chunk_lagging_groups{job="kivo-node",instance="b"}', values: 0x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoRepairUnfinished", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_chunk_missing{job="kivo-node",instance="a"}', values: 0x65 1x4}
      - {series: 'kivo_chunk_missing{job="kivo-node",instance="b"}', values: 1x65 0x4}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoChunkMissing", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_chunk_damaged{job="kivo-node",instance="a"}', values: 1x70}
      - {series: 'kivo_chunk_damaged{job="kivo-node",instance="b"}', values: 0x65 1x4}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoChunkDamaged", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_raft_checksum_mismatches_total{job="kivo-node",instance="a"}', values: 0x60 1x9}
      - {series: 'kivo_raft_checksum_mismatches_total{job="kivo-node",instance="b"}', values: 0x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoReplicaDiverged", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_chunk_free_bytes{job="kivo-node",instance="a"}', values: 10x70}
      - {series: 'kivo_chunk_free_bytes{job="kivo-node",instance="b"}', values: 20x70}
      - {series: 'kivo_chunk_disk_bytes{job="kivo-node",instance="a"}', values: 90x70}
      - {series: 'kivo_chunk_disk_bytes{job="kivo-node",instance="b"}', values: 80x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoDiskLow", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_chunk_free_bytes{job="kivo-node",instance="a"}', values: 2x70}
      - {series: 'kivo_chunk_free_bytes{job="kivo-node",instance="b"}', values: 10x70}
      - {series: 'kivo_chunk_disk_bytes{job="kivo-node",instance="a"}', values: 98x70}
      - {series: 'kivo_chunk_disk_bytes{job="kivo-node",instance="b"}', values: 90x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoDiskFull", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_raft_log_sync_seconds_sum{job="kivo-node",instance="a"}', values: 0+50x70}
      - {series: 'kivo_raft_log_sync_seconds_sum{job="kivo-node",instance="b"}', values: 0+1x70}
      - {series: 'kivo_raft_log_sync_seconds_count{job="kivo-node",instance="a"}', values: 0+1000x70}
      - {series: 'kivo_raft_log_sync_seconds_count{job="kivo-node",instance="b"}', values: 0+1000x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoDiskSlow", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_shard_shed_requests_total{job="kivo-node",instance="a"}', values: 0+6000x70}
      - {series: 'kivo_shard_shed_requests_total{job="kivo-node",instance="b"}', values: 0x60 6000x9}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoOverloaded", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_certificate_expiry_timestamp_seconds{job="kivo-node",instance="a"}', values: 86400x70}
      - {series: 'kivo_certificate_expiry_timestamp_seconds{job="kivo-node",instance="b"}', values: 8640000x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoCertificateExpiring", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_mount_failed_closes_total{job="kivo-mount",instance="a"}', values: 0x65 1x4}
      - {series: 'kivo_mount_failed_closes_total{job="kivo-mount",instance="b"}', values: 1x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoCloseFailed", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_client_remote_shards{job="kivo-mount",instance="a"}', values: 16x70}
      - {series: 'kivo_client_remote_shards{job="kivo-mount",instance="b"}', values: 0x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoMountRemote", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_raft_failed_groups{job="kivo-node",instance="a"}', values: 1x70}
      - {series: 'kivo_raft_failed_groups{job="kivo-node",instance="b"}', values: 0x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoReplicaFailed", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_raft_awaited_nodes{job="kivo-node",instance="a"}', values: 1x70}
      - {series: 'kivo_raft_awaited_nodes{job="kivo-node",instance="b"}', values: 0x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoDiskUnconfirmed", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'kivo_disk_failed{job="kivo-node",instance="a"}', values: 1x70}
      - {series: 'kivo_disk_failed{job="kivo-node",instance="b"}', values: 0x70}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KivoDiskFailed", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  # A series that starts above 0 fires, and a failed scrape of an old count does not.
  - interval: 1m
    input_series:
      - {series: 'kivo_mount_failed_closes_total{instance="a"}', values: _x150 1x50}
      - {series: 'kivo_mount_failed_closes_total{instance="b"}', values: 1x99 stale 1x100}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertname="KivoCloseFailed", alertstate="firing"}[2h]))
        eval_time: 200m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  # The count rises during a gap that is longer than the range.
  - interval: 1m
    input_series:
      - {series: 'kivo_mount_failed_closes_total{instance="a"}', values: 1x99 stale _x80 2x20}
      - {series: 'kivo_mount_failed_closes_total{instance="b"}', values: 1x99 stale _x80 1x20}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertname="KivoCloseFailed", alertstate="firing"}[2h]))
        eval_time: 200m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  # A series that starts above 0 fires, and a failed scrape of an old count does not.
  - interval: 1m
    input_series:
      - {series: 'kivo_raft_checksum_mismatches_total{instance="a"}', values: _x150 1x50}
      - {series: 'kivo_raft_checksum_mismatches_total{instance="b"}', values: 1x99 stale 1x100}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertname="KivoReplicaDiverged", alertstate="firing"}[2h]))
        eval_time: 200m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  # The count rises during a gap that is longer than the range.
  - interval: 1m
    input_series:
      - {series: 'kivo_raft_checksum_mismatches_total{instance="a"}', values: 1x99 stale _x80 2x20}
      - {series: 'kivo_raft_checksum_mismatches_total{instance="b"}', values: 1x99 stale _x80 1x20}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertname="KivoReplicaDiverged", alertstate="firing"}[2h]))
        eval_time: 200m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  # The job has another name, and also scrapes a target that is no node.
  - interval: 1m
    input_series:
      - {series: 'up{job="pods",instance="a"}', values: 1x10 0x60}
      - {series: 'kivo_raft_leaderless_groups{job="pods",instance="a"}', values: 0x10 stale}
      - {series: 'up{job="pods",instance="b"}', values: 1x10 0x60}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertname="KivoNodeDown", alertstate="firing"}[1m]))
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  # A server pod of the chart has never answered.
  - interval: 1m
    input_series:
      - {series: 'up{job="pods",instance="a",app_kubernetes_io_name="kivo",app_kubernetes_io_component="server"}', values: 0x70}
      - {series: 'up{job="pods",instance="b",app_kubernetes_io_name="kivo",app_kubernetes_io_component="csi-node"}', values: 0x70}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertname="KivoNodeDown", alertstate="firing"}[1m]))
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  # The job has another name.
  - interval: 1m
    input_series:
      - {series: 'up{job="pods",instance="a"}', values: 1x70}
      - {series: 'up{job="pods",instance="b"}', values: 1x70}
      - {series: 'kivo_raft_leaderless_groups{job="pods",instance="a"}', values: 0x70}
      - {series: 'process_start_time_seconds{job="pods",instance="a"}', values: 1x63 2 3 4x4}
      - {series: 'process_start_time_seconds{job="pods",instance="b"}', values: 1x63 2 3 4x4}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertname="KivoNodeRestarting", alertstate="firing"}[1m]))
        eval_time: 70m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
