# Alerts on Shardlog itself. docs/operations/cluster.md says what to do about each.
# They expect each node to be scraped under a job named shardlog, directly or through `host --listen`.
# From another machine the latter needs a token: docs/operations/access.md has the scrape configuration.
groups:
  - name: shardlog-page
    rules:
      - alert: ShardlogShardsUnavailable
        expr: sum(increase(shardlog_query_requests_total{outcome=~"shards_unavailable|partial"}[2m])) > 0
        labels: {severity: page}
        annotations: {summary: "Queries cannot read some shards. Run shardlog status."}
      # A node that cannot verify tokens turns calls away before they count as queries or batches.
      - alert: ShardlogCallsUnavailable
        expr: sum(rate(shardlog_http_requests_total{code="unavailable"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Calls are being refused as unavailable. Run shardlog status."}
      - alert: ShardlogEventsNotSaved
        expr: sum(rate(shardlog_ingest_batches_total{outcome="unavailable"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Batches are being refused as unavailable. Run shardlog status."}
      - alert: ShardlogLogWithoutMajority
        expr: max(shardlog_log_leaderless_replicas) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A log has no majority. Bring its nodes back on their own disks."}
      - alert: ShardlogViewMismatch
        expr: increase(shardlog_query_view_events_total{event="audit_mismatch"}[10m]) > 0
        labels: {severity: page}
        annotations: {summary: "A view differed from a plain scan, so answers may have been wrong."}
      - alert: ShardlogRulesNotEvaluated
        expr: max(shardlog_alert_rules_unrecorded) > 0 or max(shardlog_alert_unreadable_shards) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Some tenants' alert rules are not evaluated, and cannot say so. Run shardlog status."}
      - alert: ShardlogAlertChangesLost
        expr: increase(shardlog_alert_changes_lost_total[10m]) > 0
        labels: {severity: page}
        annotations: {summary: "A change in an alert's state was never delivered."}
      - alert: ShardlogReplicasDisagreed
        expr: increase(shardlog_log_disagreements_total[10m]) > 0
        labels: {severity: page}
        annotations: {summary: "A log replica's state differed from its peers'. Check the machine's memory."}
      - alert: ShardlogBlocksMissing
        expr: sum(shardlog_missing_blocks) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Every copy of a block is gone. Bring back a disk that held it."}
      - alert: ShardlogBlocksUnreachable
        expr: sum(shardlog_unreachable_blocks) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "A block cannot be read without blob nodes that are silent. Bring them back."}
      - alert: ShardlogDiskFull
        expr: shardlog_blob_disk_full == 1
        labels: {severity: page}
        annotations: {summary: "A blob node takes no new copies. Add one, drop data or shorten retention."}
  - name: shardlog-ticket
    rules:
      - alert: ShardlogNodeDown
        expr: up{job="shardlog"} == 0 or shardlog_node_up == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A node is down. One more failure may stop a shard."}
      - alert: ShardlogShortOfCopies
        expr: shardlog_log_waiting_replicas > 0 or shardlog_blob_objects_short_of_copies > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Some data has fewer copies than it should."}
      - alert: ShardlogDiskFailing
        expr: >-
          increase(shardlog_log_damage_total[1h]) > 0
          or increase(shardlog_blob_damage_found_total[1h]) > 0
          or increase(shardlog_blob_disk_errors_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A disk has failed a read or a write. Replace it."}
      - alert: ShardlogGivenUpBlocksKept
        expr: shardlog_given_up_shards > 0
        labels: {severity: ticket}
        annotations: {summary: "No delete erases the blocks that an accepted loss gave up. Salvage or discard them."}
      - alert: ShardlogReplayBehind
        expr: shardlog_replay_lag_seconds > 5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Queries wait for a node to catch up with a log."}
      - alert: ShardlogCompactionBehind
        expr: sum(min_over_time(shardlog_compaction_debt_blocks[15m])) > 1000
        labels: {severity: ticket}
        annotations: {summary: "Compaction is not keeping up. Add compactors."}
      - alert: ShardlogProcessStalls
        expr: increase(shardlog_stalls_total[30m]) > 5
        labels: {severity: ticket}
        annotations: {summary: "A process keeps stalling. Its log names the likely cause."}
      - alert: ShardlogCertificateExpires
        expr: shardlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A certificate has under 30 days left. Run shardlog certs."}
