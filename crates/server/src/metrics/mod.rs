//! Prometheus metrics. No label names a database, so their number is fixed.

mod exposition;
mod histogram;
mod requests;
mod resources;

pub(crate) use exposition::{MetricSources, encode_metrics};
pub(crate) use histogram::{LatencyHistogram, LatencySnapshot};
pub(crate) use requests::{ReactorMetrics, RequestMetrics};
