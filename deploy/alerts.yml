# Example Prometheus alert rules. They assume that every node's /metrics is scraped by a job
# named pagestore. Adjust the latency thresholds to your object store. The rules work with scrape
# intervals up to 1 minute. Test them with `promtool test rules deploy/alerts.test.yml`.

groups:
  - name: pagestore
    rules:
      # increase() misses what a counter counted before its first scrape, hence the second term.
      - alert: PagestoreCorruptObject
        expr: max_over_time(pagestore_server_damaged_object[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: The layer object {{ $labels.object }} is corrupt or missing. The log of {{ $labels.instance }} has its key.

      - alert: PagestoreNoActiveController
        expr: absent(pagestore_controller_is_active == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No controller is active, so there is no failover and new clients cannot connect.

      - alert: PagestoreCommitsStalled
        expr: pagestore_server_log_backlog_bytes > 0 and irate(pagestore_server_log_segments_total[5m]) == 0
        for: 90s
        labels: { severity: page }
        annotations:
          summary: Commits on {{ $labels.instance }} are not becoming durable. Check the object store.

      - alert: PagestoreObjectServerDiskErrors
        expr: increase(pagestore_object_server_storage_errors_total[5m]) > 0
        labels: { severity: page }
        annotations:
          summary: Disk operations fail on the object server {{ $labels.instance }}.

      - alert: PagestoreNodeDown
        expr: up{job="pagestore"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: PagestoreRepeatedFailovers
        expr: increase(pagestore_controller_failovers_total[30m]) > 2
        labels: { severity: ticket }
        annotations:
          summary: Servers keep missing heartbeats. Check the network and for CPU starvation.

      - alert: PagestoreOperationStuck
        expr: pagestore_controller_oldest_operation_age_seconds > 120
        labels: { severity: ticket }
        annotations:
          summary: A create, move or delete is not finishing. The status page shows its last error.

      - alert: PagestoreStuckShutdown
        expr: increase(pagestore_server_stuck_shutdowns_total[30m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: A shutdown on {{ $labels.instance }} left a stuck task behind. The log names it.

      - alert: PagestoreBackgroundErrors
        expr: >
          increase(pagestore_server_background_errors_total[10m]) > 0
          or (pagestore_server_background_errors_total > 0 unless pagestore_server_background_errors_total offset 10m)
        labels: { severity: ticket }
        annotations:
          summary: A background task failed or panicked on {{ $labels.instance }}. The log names the database.

      - alert: PagestoreLocalDiskErrors
        expr: increase(pagestore_server_local_file_errors_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The cache disk of {{ $labels.instance }} is full or failing. No data is at risk.

      - alert: PagestoreCommitsThrottled
        expr: rate(pagestore_server_throttled_commits_total[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Ingest on {{ $labels.instance }} is faster than flush or compaction.

      - alert: PagestoreSlowReads
        expr: >
          histogram_quantile(0.99, sum by (instance, le)
            (rate(pagestore_server_request_duration_seconds_bucket{kind=~".*_read"}[5m]))) > 0.005
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Read p99 on {{ $labels.instance }} is above 5 ms.

      - alert: PagestoreSlowCommits
        expr: >
          histogram_quantile(0.99, sum by (instance, le)
            (rate(pagestore_server_request_duration_seconds_bucket{kind="commit"}[5m]))) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Commit p99 on {{ $labels.instance }} is above 100 ms.

      - alert: PagestoreServerOverloaded
        expr: rate(pagestore_server_resource_refusals_total[5m]) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Work on {{ $labels.instance }} is refused for lack of {{ $labels.resource }}. `pagestore db show` names its heaviest users.

      - alert: PagestoreObjectServerDamagedObjects
        expr: pagestore_object_server_damaged_objects > 0
        labels: { severity: page }
        annotations:
          summary: Object files on {{ $labels.instance }} are damaged or missing. Its log has their keys.

      - alert: PagestoreLogServerDiskFailed
        expr: pagestore_log_server_is_failed == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The disk of {{ $labels.instance }} is full or has failed. `pagestore node list` shows the cause.

      - alert: PagestoreLogServerJournalGrowing
        expr: pagestore_log_server_disk_bytes > 0.5 * pagestore_log_server_disk_limit_bytes
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot trim its journal. Check that it and every server reach the object store."

      - alert: PagestoreLogTailGrowing
        expr: pagestore_server_resource_usage{resource="log_tail_bytes",class="commit"} > ignoring(class) 0.25 * pagestore_server_resource_capacity
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot store its commits in the object store, and will throttle them when its memory is full."

      - alert: PagestoreCommitLogDegraded
        expr: pagestore_controller_commit_logs{state="degraded"} > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Commit logs have only two working copies. Repair the log server, or add one in its zone.

      - alert: PagestoreCommitLogUnreplicated
        expr: sum(pagestore_controller_commit_logs{state="unreplicated"}) > 0 and sum(pagestore_controller_log_servers) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Commits wait for object storage, because fewer than three zones have a working log server.
