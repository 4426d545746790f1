//! Checks the protocol with all operations enabled together. Run it in release mode.

use std::{process::ExitCode, time::Instant};

use clap::Parser;
use pagestore_protocol_model::{Bounds, ProtocolModel};

/// Each count bounds one operation. Operations without an option happen at most once.
#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=4))]
    process_count: u8,
    #[arg(long, default_value_t = 1)]
    inline_commit_count: u8,
    #[arg(long, default_value_t = 0)]
    epoch_count: u8,
    #[arg(long, default_value_t = 1)]
    checkpoint_count: u8,
    #[arg(long, default_value_t = 1)]
    attach_count: u8,
    #[arg(long, default_value_t = 1)]
    delete_count: u8,
    #[arg(long, default_value_t = 4)]
    thread_count: usize,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let bounds = Bounds {
        process_count: options.process_count,
        inline_commit_count: options.inline_commit_count,
        bulk_commit_count: 1,
        epoch_count: options.epoch_count,
        checkpoint_count: options.checkpoint_count,
        merge_count: 1,
        flush_count: 1,
        release_count: 1,
        attach_count: options.attach_count,
        claim_count: 1,
        upload_count: 1,
        delete_count: options.delete_count,
        sealed_trim_count: 1,
        manifest_timeout_count: 1,
        late_segment_count: 1,
        seal_ahead_count: 1,
    };
    let start = Instant::now();
    let report = ProtocolModel { bounds, mutation: None }.check(options.thread_count);
    println!("{report:#?}\n{:.0?}", start.elapsed());
    if report.counterexample.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
