# Each rule fires on its cause, and not on healthy values, at Prometheus's default intervals.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: one corrupt object
    interval: 1m
    input_series:
      - { series: 'pagestore_server_damaged_object{instance="a",object="b"}', values: "_x15 1x3" }
    alert_rule_test:
      - { alertname: PagestoreCorruptObject, eval_time: 14m }
      - { alertname: PagestoreCorruptObject, eval_time: 30m }
      - alertname: PagestoreCorruptObject
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: page, instance: a, object: b }
            exp_annotations: { summary: "The layer object b is corrupt or missing. The log of a has its key." }

  - name: a corrupt object before the first scrape
    interval: 1m
    input_series:
      - { series: 'pagestore_server_damaged_object{instance="a",object="b"}', values: "1x5" }
    alert_rule_test:
      - { alertname: PagestoreCorruptObject, eval_time: 20m }
      - alertname: PagestoreCorruptObject
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: page, instance: a, object: b }
            exp_annotations: { summary: "The layer object b is corrupt or missing. The log of a has its key." }

  - name: no active controller
    interval: 1m
    input_series:
      - { series: 'pagestore_controller_is_active{instance="a"}', values: "1x9 0x10" }
    alert_rule_test:
      - { alertname: PagestoreNoActiveController, eval_time: 9m }
      - alertname: PagestoreNoActiveController
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No controller is active, so there is no failover and new clients cannot connect." }

  # Real scrapes are not aligned with evaluations.
  - name: a backlog without new segments
    interval: 61s
    input_series:
      - { series: 'pagestore_server_log_backlog_bytes{instance="a"}', values: "100x20" }
      - { series: 'pagestore_server_log_segments_total{instance="a"}', values: "0+50x9 450x10" }
    alert_rule_test:
      - { alertname: PagestoreCommitsStalled, eval_time: 9m }
      - alertname: PagestoreCommitsStalled
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: page, instance: a }
            exp_annotations: { summary: "Commits on a are not becoming durable. Check the object store." }

  - name: an idle server scraped during one commit
    interval: 1m
    input_series:
      - { series: 'pagestore_server_log_backlog_bytes{instance="a"}', values: "0x9 100 0x10" }
      - { series: 'pagestore_server_log_segments_total{instance="a"}', values: "5x10 6x10" }
    alert_rule_test:
      - { alertname: PagestoreCommitsStalled, eval_time: 10m }
      - { alertname: PagestoreCommitsStalled, eval_time: 11m }
      - { alertname: PagestoreCommitsStalled, eval_time: 12m }

  - name: one disk error on an object server
    interval: 1m
    input_series:
      - { series: 'pagestore_object_server_storage_errors_total{instance="a"}', values: "0x14 1x40" }
    alert_rule_test:
      - { alertname: PagestoreObjectServerDiskErrors, eval_time: 14m }
      - alertname: PagestoreObjectServerDiskErrors
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: page, instance: a }
            exp_annotations: { summary: "Disk operations fail on the object server a." }

  - name: a node that is down
    interval: 1m
    input_series:
      - { series: 'up{instance="a", job="pagestore"}', values: "1x9 0x10" }
    alert_rule_test:
      - { alertname: PagestoreNodeDown, eval_time: 12m }
      - alertname: PagestoreNodeDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a, job: pagestore }
            exp_annotations: { summary: "a does not answer." }

  - name: repeated failovers
    interval: 1m
    input_series:
      - { series: 'pagestore_controller_failovers_total{instance="a"}', values: "0x9 1x9 2 3x9" }
    alert_rule_test:
      - { alertname: PagestoreRepeatedFailovers, eval_time: 19m }
      - alertname: PagestoreRepeatedFailovers
        eval_time: 22m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "Servers keep missing heartbeats. Check the network and for CPU starvation." }

  - name: a stuck operation
    interval: 1m
    input_series:
      - { series: 'pagestore_controller_oldest_operation_age_seconds{instance="a"}', values: "0+60x10" }
    alert_rule_test:
      - { alertname: PagestoreOperationStuck, eval_time: 2m }
      - alertname: PagestoreOperationStuck
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "A create, move or delete is not finishing. The status page shows its last error." }

  - name: one stuck shutdown
    interval: 1m
    input_series:
      - { series: 'pagestore_server_stuck_shutdowns_total{instance="a"}', values: "0x14 1x40" }
    alert_rule_test:
      - { alertname: PagestoreStuckShutdown, eval_time: 14m }
      - alertname: PagestoreStuckShutdown
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "A shutdown on a left a stuck task behind. The log names it." }

  - name: one panic
    interval: 1m
    input_series:
      - { series: 'pagestore_server_background_errors_total{instance="a"}', values: "0x14 1x40" }
    alert_rule_test:
      - { alertname: PagestoreBackgroundErrors, eval_time: 14m }
      - { alertname: PagestoreBackgroundErrors, eval_time: 30m }
      - alertname: PagestoreBackgroundErrors
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "A background task failed or panicked on a. The log names the database." }

  - name: a panic before the first scrape
    interval: 1m
    input_series:
      - { series: 'pagestore_server_background_errors_total{instance="a"}', values: "1x30" }
    alert_rule_test:
      - { alertname: PagestoreBackgroundErrors, eval_time: 20m }
      - alertname: PagestoreBackgroundErrors
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "A background task failed or panicked on a. The log names the database." }

  - name: one error of the cache disk
    interval: 1m
    input_series:
      - { series: 'pagestore_server_local_file_errors_total{instance="a"}', values: "0x14 1x40" }
    alert_rule_test:
      - { alertname: PagestoreLocalDiskErrors, eval_time: 14m }
      - alertname: PagestoreLocalDiskErrors
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "The cache disk of a is full or failing. No data is at risk." }

  - name: lasting backpressure
    interval: 1m
    input_series:
      - { series: 'pagestore_server_throttled_commits_total{instance="a"}', values: "0+10x30" }
    alert_rule_test:
      - { alertname: PagestoreCommitsThrottled, eval_time: 10m }
      - alertname: PagestoreCommitsThrottled
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "Ingest on a is faster than flush or compaction." }

  - name: slow reads
    interval: 1m
    input_series:
      - { series: 'pagestore_server_request_duration_seconds_bucket{instance="a", kind="cached_read", le="0.001"}', values: "0+100x14 1400x20" }
      - { series: 'pagestore_server_request_duration_seconds_bucket{instance="a", kind="cached_read", le="0.01"}', values: "0+100x35" }
      - { series: 'pagestore_server_request_duration_seconds_bucket{instance="a", kind="cached_read", le="+Inf"}', values: "0+100x35" }
    alert_rule_test:
      - { alertname: PagestoreSlowReads, eval_time: 14m }
      - alertname: PagestoreSlowReads
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "Read p99 on a is above 5 ms." }

  - name: slow commits
    interval: 1m
    input_series:
      - { series: 'pagestore_server_request_duration_seconds_bucket{instance="a", kind="commit", le="0.01"}', values: "0+100x14 1400x20" }
      - { series: 'pagestore_server_request_duration_seconds_bucket{instance="a", kind="commit", le="1"}', values: "0+100x35" }
      - { series: 'pagestore_server_request_duration_seconds_bucket{instance="a", kind="commit", le="+Inf"}', values: "0+100x35" }
    alert_rule_test:
      - { alertname: PagestoreSlowCommits, eval_time: 14m }
      - alertname: PagestoreSlowCommits
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "Commit p99 on a is above 100 ms." }

  - name: an overloaded server
    interval: 1m
    input_series:
      - { series: 'pagestore_server_resource_refusals_total{instance="a",resource="disk_time_ns"}', values: "0x9 0+6000x20" }
    alert_rule_test:
      - { alertname: PagestoreServerOverloaded, eval_time: 15m }
      - alertname: PagestoreServerOverloaded
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a, resource: disk_time_ns }
            exp_annotations: { summary: "Work on a is refused for lack of disk_time_ns. `pagestore db show` names its heaviest users." }

  - name: a log server's disk fails
    interval: 1m
    input_series:
      - { series: 'pagestore_log_server_is_failed{instance="a"}', values: "0x9 1x10" }
    alert_rule_test:
      - { alertname: PagestoreLogServerDiskFailed, eval_time: 9m }
      - alertname: PagestoreLogServerDiskFailed
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: page, instance: a }
            exp_annotations: { summary: "The disk of a is full or has failed. `pagestore node list` shows the cause." }

  - name: a journal grows
    interval: 1m
    input_series:
      - { series: 'pagestore_log_server_disk_bytes{instance="a"}', values: "0+5x20" }
      - { series: 'pagestore_log_server_disk_limit_bytes{instance="a"}', values: "100x20" }
    alert_rule_test:
      - { alertname: PagestoreLogServerJournalGrowing, eval_time: 9m }
      - alertname: PagestoreLogServerJournalGrowing
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: page, instance: a }
            exp_annotations: { summary: "a cannot trim its journal. Check that it and every server reach the object store." }

  - name: the memory for a store outage fills
    interval: 1m
    input_series:
      - { series: 'pagestore_server_resource_usage{instance="a",resource="log_tail_bytes",class="commit"}', values: "0+10x9" }
      - { series: 'pagestore_server_resource_capacity{instance="a",resource="log_tail_bytes"}', values: "100x9" }
    alert_rule_test:
      - { alertname: PagestoreLogTailGrowing, eval_time: 2m }
      - alertname: PagestoreLogTailGrowing
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: page, instance: a, resource: log_tail_bytes }
            exp_annotations: { summary: "a cannot store its commits in the object store, and will throttle them when its memory is full." }

  - name: a log is degraded briefly, and then stays so
    interval: 1m
    input_series:
      - { series: 'pagestore_controller_commit_logs{instance="a",state="degraded"}', values: "0x7 1x12" }
    alert_rule_test:
      - { alertname: PagestoreCommitLogDegraded, eval_time: 9m }
      - alertname: PagestoreCommitLogDegraded
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: page, instance: a, state: degraded }
            exp_annotations: { summary: "Commit logs have only two working copies. Repair the log server, or add one in its zone." }

  - name: logs stay in object storage after log servers have registered
    interval: 1m
    input_series:
      - { series: 'pagestore_controller_commit_logs{instance="a",state="unreplicated"}', values: "2x20" }
      - { series: 'pagestore_controller_log_servers{instance="a",state="active"}', values: "0x9 2x10" }
    alert_rule_test:
      - { alertname: PagestoreCommitLogUnreplicated, eval_time: 9m }
      - alertname: PagestoreCommitLogUnreplicated
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "Commits wait for object storage, because fewer than three zones have a working log server." }

  - name: a damaged file of the object server
    interval: 1m
    input_series:
      - { series: 'pagestore_object_server_damaged_objects{instance="a"}', values: "0x9 1x5" }
    alert_rule_test:
      - { alertname: PagestoreObjectServerDamagedObjects, eval_time: 9m }
      - alertname: PagestoreObjectServerDamagedObjects
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: page, instance: a }
            exp_annotations: { summary: "Object files on a are damaged or missing. Its log has their keys." }
