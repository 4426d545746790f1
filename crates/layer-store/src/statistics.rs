//! Counters and gauges of the whole engine.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::Serialize;

#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

macro_rules! define_statistics {
    (
        counters { $($counter:ident: $counter_help:literal,)* }
        gauges { $($gauge:ident: $gauge_help:literal,)* }
    ) => {
        #[derive(Debug, Default)]
        pub struct Counters {
            $(pub $counter: Counter,)*
        }

        impl Counters {
            /// Returns the counters, with every gauge at zero.
            pub fn take_snapshot(&self) -> EngineStatistics {
                EngineStatistics { $($counter: self.$counter.get(),)* $($gauge: 0,)* }
            }
        }

        #[derive(Clone, Debug, Default, Serialize)]
        pub struct EngineStatistics {
            $(#[doc = $counter_help] pub $counter: u64,)*
            $(#[doc = $gauge_help] pub $gauge: u64,)*
        }

        impl EngineStatistics {
            /// Returns the name, description and value of each value that only increases.
            pub fn list_counters(&self) -> Vec<(&'static str, &'static str, u64)> {
                vec![$((stringify!($counter), $counter_help, self.$counter)),*]
            }

            /// Returns the name, description and value of each other value.
            pub fn list_gauges(&self) -> Vec<(&'static str, &'static str, u64)> {
                vec![$((stringify!($gauge), $gauge_help, self.$gauge)),*]
            }
        }
    };
}

define_statistics! {
    counters {
        uncached_page_reads: "Page reads that needed I/O.",
        page_searches: "Searches of the layer map for a page that the page directory could not locate.",
        disk_block_reads: "Blocks read from the local disk, scans excluded.",
        remote_block_reads: "Reads from object storage for a block, scans excluded.",
        scanned_bytes: "Bytes read by compaction.",
        ingested_bytes: "Record bytes that became durable.",
        throttled_commits: "Commits refused because of backpressure.",
        long_page_replays: "Replays, during ingest, of a page with many unflushed records.",
        flushes: "Completed flushes.",
        merges: "Completed merges of delta files.",
        images: "Completed images of a partition.",
        uploaded_bytes: "Layer bytes written to object storage.",
        downloaded_bytes: "Bytes of whole layers read from object storage.",
        local_written_bytes: "Layer bytes written to the local disk.",
        local_written_blocks: "Single blocks written to a full local disk.",
        evicted_layers: "Local layer files dropped to free disk space.",
        local_file_errors: "Local layer files that were unreadable, corrupt or unwritable.",
        corrupt_objects: "Reads that found a corrupt or missing layer object.",
        background_errors: "Failed flushes and maintenance jobs.",
        attaches: "Completed attaches.",
        promotions: "Attaches that took over the caches of a follower.",
        follower_page_reads: "Pages that followers have served, counted once per second.",
        feed_sent_bytes: "Bytes of commits sent to followers.",
        feed_dropped_commits: "Commits not sent to a follower, because of their size or its backlog.",
        evicted_attachments: "Databases released to free the memory of their attachments.",
        attachment_checks: "Periodic checks of an attachment for due maintenance.",
        shutdowns: "Completed shutdowns of an attachment.",
        stuck_shutdowns: "Shutdowns that left a stuck task behind.",
    }
    gauges {
        attachment_count: "Attached databases.",
        follower_count: "Databases of other servers that have a follower here.",
        follower_bytes: "Memory occupied by those followers, apart from their cached blocks.",
        layer_count: "Layer files of the attached databases, counted once per second.",
        unflushed_bytes: "Memory occupied by commits that are not flushed.",
        cache_bytes: "Memory occupied by cached blocks, pages and files.",
        page_directory_bytes: "The part of the cached bytes that the page directories have.",
        arena_bytes: "Resident memory for cached blocks and buffers, whether in use or free.",
        arena_buffer_bytes: "The part of the arena that holds commits and files.",
        local_disk_bytes: "Local disk space occupied by layer files.",
    }
}
