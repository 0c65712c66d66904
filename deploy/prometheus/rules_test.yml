# promtool test rules deploy/prometheus/rules_test.yml
# Each alert is quiet before its cause has lasted, and fires after.
rule_files: [rules.yml]
tests:
  - interval: 30s
    input_series: [{series: 'shardlog_http_requests_total{route="POST /v1/query",code="unavailable"}', values: 0x10 1+5x40}]
    alert_rule_test:
      - {alertname: ShardlogCallsUnavailable, eval_time: 6m}
      - alertname: ShardlogCallsUnavailable
        eval_time: 12m
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: "Calls are being refused as unavailable. Run shardlog status."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_query_requests_total{outcome="shards_unavailable"}', values: 0x10 3x40}]
    alert_rule_test:
      - {alertname: ShardlogShardsUnavailable, eval_time: 4m}
      - alertname: ShardlogShardsUnavailable
        eval_time: 6m
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: "Queries cannot read some shards. Run shardlog status."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_ingest_batches_total{outcome="unavailable"}', values: 0x10 1+5x40}]
    alert_rule_test:
      - {alertname: ShardlogEventsNotSaved, eval_time: 6m}
      - alertname: ShardlogEventsNotSaved
        eval_time: 12m
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: "Batches are being refused as unavailable. Run shardlog status."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_log_leaderless_replicas', values: 0x10 2x40}]
    alert_rule_test:
      - {alertname: ShardlogLogWithoutMajority, eval_time: 5m}
      - alertname: ShardlogLogWithoutMajority
        eval_time: 9m
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: "A log has no majority. Bring its nodes back on their own disks."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_log_disagreements_total', values: 0x10 1x40}]
    alert_rule_test:
      - {alertname: ShardlogReplicasDisagreed, eval_time: 4m}
      - alertname: ShardlogReplicasDisagreed
        eval_time: 8m
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: "A log replica's state differed from its peers'. Check the machine's memory."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_missing_blocks', values: 0x10 1x40}]
    alert_rule_test:
      - {alertname: ShardlogBlocksMissing, eval_time: 5m}
      - alertname: ShardlogBlocksMissing
        eval_time: 9m
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: "Every copy of a block is gone. Bring back a disk that held it."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_blob_disk_full', values: 0x10 1x40}]
    alert_rule_test:
      - {alertname: ShardlogDiskFull, eval_time: 4m}
      - alertname: ShardlogDiskFull
        eval_time: 7m
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: "A blob node takes no new copies. Add one, drop data or shorten retention."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_node_up{node="log-1"}', values: 1x10 0x40}]
    alert_rule_test:
      - {alertname: ShardlogNodeDown, eval_time: 12m}
      - alertname: ShardlogNodeDown
        eval_time: 20m
        exp_alerts: [{exp_labels: {node: log-1, severity: ticket}, exp_annotations: {summary: "A node is down. One more failure may stop a shard."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_blob_objects_short_of_copies', values: 0x10 9x40}]
    alert_rule_test:
      - {alertname: ShardlogShortOfCopies, eval_time: 12m}
      - alertname: ShardlogShortOfCopies
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {summary: "Some data has fewer copies than it should."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_blob_disk_errors_total', values: 0x10 1x40}]
    alert_rule_test:
      - {alertname: ShardlogDiskFailing, eval_time: 4m}
      - alertname: ShardlogDiskFailing
        eval_time: 8m
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {summary: "A disk has failed a read or a write. Replace it."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_replay_lag_seconds', values: 0x10 9x40}]
    alert_rule_test:
      - {alertname: ShardlogReplayBehind, eval_time: 8m}
      - alertname: ShardlogReplayBehind
        eval_time: 15m
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {summary: "Queries wait for a node to catch up with a log."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_compaction_debt_blocks', values: 0x10 5000x60}]
    alert_rule_test:
      - {alertname: ShardlogCompactionBehind, eval_time: 15m}
      - alertname: ShardlogCompactionBehind
        eval_time: 25m
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {summary: "Compaction is not keeping up. Add compactors."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_stalls_total', values: 0x10 1+1x40}]
    alert_rule_test:
      - {alertname: ShardlogProcessStalls, eval_time: 7m}
      - alertname: ShardlogProcessStalls
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {summary: "A process keeps stalling. Its log names the likely cause."}}]
  - interval: 30s
    input_series: [{series: 'shardlog_certificate_expiry_timestamp_seconds', values: 2592600x60}]
    alert_rule_test:
      - {alertname: ShardlogCertificateExpires, eval_time: 5m}
      - alertname: ShardlogCertificateExpires
        eval_time: 15m
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {summary: "A certificate has under 30 days left. Run shardlog certs."}}]
