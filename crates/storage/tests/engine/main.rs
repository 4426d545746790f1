//! Tests of the storage engine through its public API, on simulated storage and a paused clock.
//!
//! A race test holds one side at a failpoint or an intercepted request and waits until it has been
//! reached, so it cannot pass by missing the race. `docs/reference/guarantees.md` maps failures to tests.

mod amplification;
mod attachment_eviction;
mod block_files;
mod branches;
mod cold_reads;
mod commit_streams;
mod compaction;
mod compaction_races;
mod damage;
mod discards;
mod erasure;
mod false_alarms;
mod finalization;
mod flush_age;
mod flush_races;
mod holds;
mod inherited_logs;
mod local_files;
mod long_pages;
mod memory;
mod metadata_queries;
mod outage_memory;
mod ownership_races;
mod page_directory;
mod panics;
mod partial_erasure;
mod planned_reads;
mod random_directories;
mod random_histories;
mod read_period;
mod request_memory;
mod resends;
mod retention;
mod scan_memory;
mod shared_resources;
mod short_lived_layers;
mod shutdown_races;
mod stream_memory;
mod support;
mod task_limits;
mod thread_races;
mod undeletes;
mod version_1_layers;
mod writers;
