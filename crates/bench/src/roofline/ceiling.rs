//! What this machine can do without a storage engine.

use std::{
    io::{self, Write},
    path::Path,
    time::Instant,
};

use serde::Serialize;

use super::bare_socket::{Load, MAX_DEPTH, SocketResult, create_page_array, measure_loopback};
use crate::cluster::cpu_layout::CpuLayout;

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
        })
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
