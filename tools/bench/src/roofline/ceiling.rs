//! What this machine can do without a storage engine.

use std::{
    io::{self, Write},
    path::Path,
    time::Instant,
};

use serde::Serialize;

use super::{
    bare_latency::OpenLoopLoad,
    bare_socket::{Load, MAX_DEPTH, SocketResult, create_page_array, measure_loopback},
};
use crate::{
    BenchOptions, Workload, cluster::cpu_layout::CpuLayout, plan::Plan,
    report::statistics::Summary, runner::apply_overrides,
};

const MEASUREMENT_DURATION_S: f64 = 3.0;

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Ceiling {
    /// 64 connections with 32 requests in flight each.
    pub pipelined: SocketResult,
    /// 1,000 connections with one request in flight each.
    pub unpipelined: SocketResult,
    /// The mean round trip of one connection with one request in flight.
    pub round_trip_ms: f64,
    /// Sequential writes with one `fdatasync` at the end, where the servers keep their data.
    pub disk_write_mb_per_s: f64,
    /// The arrivals of `open-loop-reads` on bare event loops. `None` unless that benchmark runs.
    pub open_loop_read_ms: Option<Summary>,
    /// The arrivals of `commit-latency` on a bare relay and store. `None` unless that benchmark runs.
    pub commit_ms: Option<Summary>,
}

/// A ceiling that replays the arrivals of one benchmark, directly before that benchmark.
#[derive(Clone, Copy)]
pub(crate) enum LatencyCeiling {
    OpenLoopReads,
    Commits,
}

impl Ceiling {
    pub fn measure(layout: &CpuLayout, data_directory: &Path) -> io::Result<Self> {
        let array = create_page_array();
        let measure = |connection_count, depth| {
            measure_loopback(
                layout,
                &array,
                Load { connection_count, depth, duration_s: MEASUREMENT_DURATION_S },
            )
        };
        Ok(Self {
            pipelined: measure(64, MAX_DEPTH)?,
            unpipelined: measure(1000, 1)?,
            round_trip_ms: 1e3 / measure(1, 1)?.reads_per_s,
            disk_write_mb_per_s: measure_disk_writes(data_directory, &array)?,
            open_loop_read_ms: None,
            commit_ms: None,
        })
    }

    /// Sets the field of `kind`. `options` changes `workload` as it does for the benchmark.
    pub fn measure_latency(
        &mut self,
        kind: LatencyCeiling,
        mut workload: Workload,
        layout: &CpuLayout,
        options: &BenchOptions,
    ) -> io::Result<()> {
        apply_overrides(&mut workload, options);
        let thread_count =
            options.generator_threads.map_or(layout.get_generator_thread_count(), usize::from);
        let load = OpenLoopLoad { plan: Plan::new(workload), layout: layout.clone(), thread_count };
        match kind {
            LatencyCeiling::OpenLoopReads => {
                self.open_loop_read_ms = Some(load.measure_reads(&create_page_array())?);
            }
            LatencyCeiling::Commits => {
                let directory = options.launch.get_object_store_directory();
                self.commit_ms = Some(load.measure_commits(&directory)?);
            }
        }
        Ok(())
    }
}

fn measure_disk_writes(directory: &Path, content: &[u8]) -> io::Result<f64> {
    std::fs::create_dir_all(directory)?;
    let mut file = tempfile::tempfile_in(directory)?;
    let start_time = Instant::now();
    file.write_all(content)?;
    file.sync_data()?;
    Ok(content.len() as f64 / 1e6 / start_time.elapsed().as_secs_f64())
}
