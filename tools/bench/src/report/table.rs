//! The text form of a report.

use std::fmt::{self, Display, Formatter};

use comfy_table::{CellAlignment, Table, presets};

use super::{EventReport, OperationReport, Report, thresholds::ThresholdResult, trends::Trend};
use crate::{
    measurements::ActionOutcome,
    monitor::ServerUsage,
    workload::{Partitioning, format_variant},
};

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let totals = [&self.reads, &self.commits];
        write_table(
            formatter,
            [
                "latency, ms",
                "count",
                "p50",
                "p99",
                "p99.9",
                "max",
                "worst second p99",
                "worst database p99",
                "skipped",
            ],
            (self
                .streams
                .iter()
                .chain(totals.into_iter().filter(|total| total.latency_ms.count > 0)))
            .map(format_operations),
        )?;
        write_table(
            formatter,
            ["refusals, ms", "count", "p50", "p99", "max"],
            self.streams.iter().filter(|stream| stream.refusal_ms.count > 0).map(format_refusals),
        )?;
        write_table(
            formatter,
            [
                "event, ms",
                "completed",
                "other",
                "action p50",
                "action max",
                "pause p50",
                "pause max",
            ],
            self.events.iter().map(format_event),
        )?;
        write_table(
            formatter,
            ["p99 before / during / after, ms", "affected reads", "other reads", "other commits"],
            self.events.iter().flat_map(format_impacts),
        )?;
        write_table(
            formatter,
            [
                "server, MiB",
                "cores",
                "resident",
                "with page cache",
                "local disk",
                "disk reads",
                "disk writes",
                "shutdown ms",
            ],
            (self.conditions.servers.iter().filter(|server| server.peak_resident_mib > 0.0))
                .map(|server| format_server(server, self.duration_s)),
        )?;
        write_table(
            formatter,
            ["median in each sixth", "1", "2", "3", "4", "5", "6", "peak", "growth", "result"],
            self.trends.iter().map(format_trend),
        )?;
        write_table(
            formatter,
            ["threshold", "window, s", "samples", "value", "limit", "result"],
            self.thresholds.iter().map(|result| format_threshold(result, self.duration_s)),
        )?;

        let lag = &self.conditions.send_lag_ms;
        let [p50, p99, max] = [lag.p50, lag.p99, lag.max].map(format_number);
        writeln!(formatter, "generator send lag: p50 {p50} ms, p99 {p99} ms, max {max} ms")?;
        let exchange = &self.conditions.bare_exchange_ms;
        let [p50, p99, max] = [exchange.p50, exchange.p99, exchange.max].map(format_number);
        writeln!(formatter, "bare socket exchange: p50 {p50} ms, p99 {p99} ms, max {max} ms")?;
        writeln!(formatter, "steal time: {} s", format_number(self.steal_time_s))?;
        if let Some(cpu_us) = self.server_cpu_us_per_operation {
            writeln!(formatter, "server CPU time per operation: {cpu_us:.1} us")?;
        }
        writeln!(
            formatter,
            "pages compared with the reference replay: {}",
            self.verified_page_count
        )?;
        for bounds in self.trends.iter().filter_map(|trend| trend.bounds.as_ref()) {
            let [min, p90] = [bounds.min, bounds.p90].map(format_number);
            let [min_limit, p90_limit] = bounds.limits;
            writeln!(
                formatter,
                "catalog objects: minimum of the last sixth {min} (limit {min_limit}), \
                 p90 of the last third {p90} (limit {p90_limit}); growth is not judged"
            )?;
        }
        for note in &self.conditions.notes {
            writeln!(formatter, "note: {note}")?;
        }
        for deviation in &self.conditions.deviations {
            writeln!(formatter, "deviation: {deviation}")?;
        }
        for (kind, summary) in &self.violations {
            writeln!(formatter, "violation: {} ({} in all)", format_variant(kind), summary.count)?;
            summary.examples.iter().try_for_each(|example| writeln!(formatter, "  {example}"))?;
        }
        let failed_count = self.thresholds.iter().filter(|result| !result.holds).count();
        let has_growth = self.trends.iter().any(|trend| trend.holds == Some(false));
        let has_failure = failed_count > 0 || has_growth || !self.violations.is_empty();
        let verdict = match (self.passed, has_failure) {
            (true, _) => "PASS",
            (false, false) => "NOT A PASS, because of deviations only",
            (false, true) => "FAIL",
        };
        writeln!(
            formatter,
            "{verdict}: {}, seed {}; {} of {} thresholds hold; {} violations",
            self.workload,
            self.seed,
            self.thresholds.len() - failed_count,
            self.thresholds.len(),
            self.violations.values().map(|summary| summary.count).sum::<u64>(),
        )
    }
}

/// Writes nothing if there are no rows. All columns but the first are aligned right.
pub(crate) fn write_table<const COLUMN_COUNT: usize>(
    formatter: &mut Formatter<'_>,
    header: [&str; COLUMN_COUNT],
    rows: impl Iterator<Item = [String; COLUMN_COUNT]>,
) -> fmt::Result {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    table
        .column_iter_mut()
        .skip(1)
        .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    if table.is_empty() { Ok(()) } else { writeln!(formatter, "{}\n", table.trim_fmt()) }
}

/// Formats about three significant digits.
pub(crate) fn format_number(value: Option<f64>) -> String {
    value.map_or("-".to_owned(), |value| {
        let precision = [1.0, 10.0, 100.0].into_iter().filter(|&bound| value < bound).count();
        format!("{value:.precision$}")
    })
}

fn format_operations(report: &OperationReport) -> [String; 9] {
    let format_worst = |worst: Option<(f64, String)>| {
        worst.map_or("-".to_owned(), |(p99_ms, key)| {
            format!("{} ({key})", format_number(Some(p99_ms)))
        })
    };
    let latency = &report.latency_ms;
    [
        report.name.clone(),
        latency.count.to_string(),
        format_number(latency.p50),
        format_number(latency.p99),
        format_number(latency.p999),
        format_number(latency.max),
        format_worst(
            report
                .worst_second
                .as_ref()
                .map(|worst| (worst.p99_ms, format!("{} s", worst.partition))),
        ),
        format_worst(
            report.worst_database.as_ref().map(|worst| (worst.p99_ms, worst.partition.clone())),
        ),
        (report.unsampled.skipped_absent + report.unsampled.skipped_max_in_flight).to_string(),
    ]
}

fn format_refusals(report: &OperationReport) -> [String; 5] {
    let refusals = &report.refusal_ms;
    let [p50, p99, max] = [refusals.p50, refusals.p99, refusals.max].map(format_number);
    [report.name.clone(), refusals.count.to_string(), p50, p99, max]
}

fn format_event(event: &EventReport) -> [String; 7] {
    let outcomes = [ActionOutcome::Skipped, ActionOutcome::Cancelled, ActionOutcome::Failed];
    let other_outcomes = outcomes.into_iter().filter_map(|outcome| {
        let count = event.actions.iter().filter(|action| action.outcome == outcome).count();
        (count > 0).then(|| format!("{count} {}", format_variant(outcome)))
    });
    [
        event.name.clone(),
        event.action_ms.count.to_string(),
        Vec::from_iter(other_outcomes).join(", "),
        format_number(event.action_ms.p50),
        format_number(event.action_ms.max),
        format_number(event.pause_ms.p50),
        format_number(event.pause_ms.max),
    ]
}

fn format_impacts(event: &EventReport) -> impl Iterator<Item = [String; 4]> {
    event.actions.iter().filter_map(|action| {
        let impact = action.impact.as_ref()?;
        let [affected_reads, other_reads, other_commits] =
            [&impact.affected_reads, &impact.other_reads, &impact.other_commits]
                .map(|p99| [p99.before, p99.during, p99.after].map(format_number).join(" / "));
        let name = format!("{} {}", event.name, action.target);
        Some([name, affected_reads, other_reads, other_commits])
    })
}

fn format_server(server: &ServerUsage, duration_s: f64) -> [String; 8] {
    [
        server.id.clone(),
        format_number(Some(server.cpu_s / duration_s)),
        format_number(Some(server.peak_resident_mib)),
        format_number(server.peak_memory_mib),
        format_number(Some(server.peak_local_disk_mib)),
        format_number(Some(server.disk_read_mib)),
        format_number(Some(server.disk_written_mib)),
        format_number(server.shutdown_ms),
    ]
}

fn format_trend(trend: &Trend) -> [String; 10] {
    let mut row = vec![format!("{}: {}", trend.quantity, trend.subject)];
    row.extend(trend.medians.into_iter().chain([trend.peak, trend.growth]).map(format_number));
    row.push(trend.holds.map_or("-", |holds| if holds { "ok" } else { "FAIL" }).to_owned());
    row.try_into().expect("the row has a cell for each column")
}

fn format_threshold(result: &ThresholdResult, duration_s: f64) -> [String; 6] {
    let threshold = &result.threshold;
    let (metric, statistic) =
        (format_variant(threshold.metric), format_variant(threshold.statistic));
    let mut name = format!("{} {metric} {statistic}", threshold.source);
    if threshold.partition_by != Partitioning::None {
        let worst = result.worst_partition.as_deref().unwrap_or("no partition is large enough");
        name += &format!(" by {} ({worst})", format_variant(threshold.partition_by));
    }
    if let Some([start_s, end_s]) = threshold.baseline_s {
        name +=
            &format!(" over {} at {start_s} to {end_s} s", format_number(result.baseline_value));
    }
    let limits = [(">=", threshold.min_value), ("<=", threshold.max_value)].into_iter();
    let limits = limits.filter_map(|(relation, limit)| Some(format!("{relation} {}", limit?)));
    [
        name,
        format!("{} to {}", threshold.start_s, threshold.end_s.unwrap_or(duration_s)),
        result.sample_count.to_string(),
        format_number(result.value),
        Vec::from_iter(limits).join(", "),
        if result.holds { "ok" } else { "FAIL" }.to_owned(),
    ]
}
