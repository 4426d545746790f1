//! The rules of the workload format that its types do not express.

use std::{collections::BTreeSet, fmt::Debug, ops::RangeInclusive};

use super::{
    Action, ClusterSettings, Event, Group, Metric, OperationKind, PagePattern, Partitioning,
    ResourceSettings, Stream, Threshold, Workload, WorkloadError, format_variant,
};

/// Samples hold their time as a 32-bit count of 0.1 ms.
const MAX_TIME_S: f64 = 400_000.0;
const TIMES: RangeInclusive<f64> = 0.0..=MAX_TIME_S;
const INTERVALS: RangeInclusive<f64> = 0.001..=MAX_TIME_S;
const NUMBERS: RangeInclusive<f64> = 0.0..=1e12;
const MAX_COUNT: u32 = 10_000_000;

type Check = Result<(), String>;

pub(super) fn validate_workload(workload: &Workload) -> Result<(), WorkloadError> {
    let locate = |section: String, check: Check| {
        check.map_err(|message| WorkloadError::Invalid { section, message })
    };
    locate("top level".into(), check_top_level(workload))?;
    locate("[cluster]".into(), check_cluster(&workload.cluster))?;
    if let Some(settings) = &workload.resources {
        locate("[resources]".into(), check_resources(settings))?;
    }
    for group in &workload.groups {
        locate(format!("group {:?}", group.name), check_group(workload, group))?;
    }
    for stream in &workload.streams {
        locate(format!("stream {:?}", stream.name), check_stream(workload, stream))?;
    }
    for event in &workload.events {
        locate(format!("event {:?}", event.name), check_event(workload, event))?;
    }
    for (index, threshold) in workload.thresholds.iter().enumerate() {
        locate(format!("threshold {}", index + 1), check_threshold(workload, threshold))?;
    }
    Ok(())
}

fn check_top_level(workload: &Workload) -> Check {
    let version = workload.schema_version;
    check_condition(version == 1, || format!("schema_version is {version}; only 1 is supported"))?;
    check_value("duration_s", Some(workload.duration_s), INTERVALS)?;
    check_value("compressible_fraction", Some(workload.compressible_fraction), 0.0..=1.0)?;
    check_value("verify_fraction", Some(workload.verify_fraction), 0.0..=1.0)?;
    check_value("request_timeout_s", Some(workload.request_timeout_s), INTERVALS)?;
    let sharing = workload.databases_per_connection;
    check_value("databases_per_connection", Some(sharing), 1..=usize::MAX)?;
    check_value("writer_buffer_mib", workload.writer_buffer_mib, 1..=16_384)?;
    check_unique_names("group", workload.groups.iter().map(|group| &group.name))?;
    check_unique_names("stream", workload.streams.iter().map(|stream| &stream.name))?;
    check_unique_names("event", workload.events.iter().map(|event| &event.name))
}

fn check_cluster(cluster: &ClusterSettings) -> Check {
    check_value("server_count", Some(cluster.server_count), 1..=1000)?;
    let log_server_count = Some(cluster.log_server_count).filter(|&count| count > 0);
    check_value("log_server_count", log_server_count, 3..=100)?;
    check_value("follower_count", cluster.follower_count, 0..=4)?;
    check_value("cpu_count", Some(cluster.cpu_count), 1..=1024)?;
    check_value("memory_mib", Some(cluster.memory_mib), 1..=1 << 40)?;
    check_value("local_disk_mib", Some(cluster.local_disk_mib), 1..=1 << 40)?;
    check_value("history_retention_s", Some(cluster.history_retention_s), NUMBERS)?;
    let (median_ms, p99_ms) =
        (cluster.object_store_latency_ms, cluster.object_store_latency_p99_ms);
    let median_limits = if p99_ms.is_some() { INTERVALS } else { TIMES };
    check_value("object_store_latency_ms", Some(median_ms), median_limits)?;
    check_value("object_store_latency_p99_ms", p99_ms, median_ms..=MAX_TIME_S)?;
    let bandwidth = cluster.object_store_connection_mib_per_s;
    check_value("object_store_connection_mib_per_s", bandwidth, 0.01..=1e6)
}

fn check_resources(settings: &ResourceSettings) -> Check {
    check_value("interval_s", Some(settings.interval_s), 0.1..=MAX_TIME_S)?;
    check_value("max_growth", settings.max_growth, NUMBERS)?;
    check_range("catalog_object_count", settings.catalog_object_count, 1..=MAX_COUNT)
}

fn check_group(workload: &Workload, group: &Group) -> Check {
    check_value("database_count", Some(group.database_count), 1..=MAX_COUNT)?;
    check_value("server_index", group.server_index, 0..=workload.cluster.server_count - 1)?;
    check_range("page_count", Some(group.page_count), 1..=u32::MAX / 2)
}

fn check_stream(workload: &Workload, stream: &Stream) -> Check {
    check_group_name(workload, &stream.group)?;
    check_window(stream.start_s, stream.end_s)?;
    check_value("rate_per_s", Some(stream.rate_per_s), 0.0..=1e9)?;
    check_value("burst_s[0]", stream.burst_s.map(|[on, _]| on), INTERVALS)?;
    check_value("burst_s[1]", stream.burst_s.map(|[_, off]| off), NUMBERS)?;
    check_value("max_in_flight", stream.max_in_flight, 1..=u32::MAX)?;
    check_value("database_zipf", Some(stream.database_zipf), 0.0..=100.0)?;
    check_value("page_zipf", Some(stream.page_zipf), 0.0..=100.0)?;
    check_value("active_database_count", stream.active_database_count, 1..=u32::MAX)?;
    check_value("active_page_count", stream.active_page_count, 1..=u32::MAX)?;
    check_value("shift_interval_s", stream.shift_interval_s, 0.001..=f64::INFINITY)?;
    check_range("batch_size", Some(stream.batch_size), 1..=MAX_COUNT)?;
    check_range("lsn_age_s", stream.lsn_age_s, NUMBERS)?;

    let is_read = stream.operation == OperationKind::Read;
    let context = format!("operation {:?}", format_variant(stream.operation));
    let check_key =
        |key, is_present, is_allowed| check_allowed(key, is_present, is_allowed, &context);
    check_key("record_bytes", stream.record_bytes.is_some(), !is_read)?;
    check_key("record_ops", stream.record_ops.is_some(), !is_read)?;
    check_key("page_pattern \"append\"", stream.page_pattern == PagePattern::Append, !is_read)?;
    check_key("page_pattern \"recent\"", stream.page_pattern == PagePattern::Recent, is_read)?;
    check_key("lsn_mode", stream.lsn_mode.is_some(), is_read)?;
    check_key("lsn_age_s", stream.lsn_age_s.is_some(), is_read)?;
    let has_writer_buffer = workload.writer_buffer_mib.is_some();
    check_condition(is_read || !stream.accepts_refusals || has_writer_buffer, || {
        "accepts_refusals on a commit stream needs writer_buffer_mib".to_owned()
    })?;
    check_required("record_bytes", stream.record_bytes.is_some(), !is_read, &context)?;

    if let Some(sizes) = &stream.record_bytes {
        for &(size, _) in sizes {
            check_value("a size in record_bytes", Some(size), 1..=workload.page_size.as_usize())?;
        }
        let weights: Vec<f64> = sizes.iter().map(|&(_, weight)| weight).collect();
        check_weights("record_bytes", &weights)?;
    }
    let weights = stream.record_ops.unwrap_or_default();
    check_weights("record_ops", &[weights.write, weights.copy, weights.add])
}

fn check_event(workload: &Workload, event: &Event) -> Check {
    check_value("start_s", Some(event.start_s), TIMES)?;
    check_value("count", Some(event.count), 0..=MAX_COUNT as usize)?;
    check_value("interval_s", Some(event.interval_s), TIMES)?;
    let targets_log_server = event.log_server_index.is_some();
    let ClusterSettings { server_count, log_server_count, .. } = workload.cluster;
    let target_count = if targets_log_server { log_server_count } else { server_count };
    check_condition(target_count > 0, || "log_server_index needs log_server_count".to_owned())?;
    check_value("server_step", event.server_step, 0..=target_count)?;
    check_value("downtime_s", event.downtime_s, TIMES)?;

    let action = event.action;
    let context = format!("action {:?}", format_variant(action));
    let is_database_action = action.is_database_action();
    for (key, is_present, is_required, is_optional) in [
        ("group", event.group.is_some(), is_database_action, false),
        ("parent_group", event.parent_group.is_some(), false, action == Action::Branch),
        ("is_recoverable", event.is_recoverable.is_some(), false, action == Action::Delete),
        ("downtime_s", event.downtime_s.is_some(), !is_database_action, false),
        (
            "server_index",
            event.server_index.is_some(),
            action.is_server_action() && !targets_log_server,
            action == Action::Move,
        ),
        ("log_server_index", targets_log_server, false, action.is_server_action()),
        ("server_step", event.server_step.is_some(), false, action.is_server_action()),
        (
            "selection",
            event.selection.is_some(),
            false,
            matches!(action, Action::Branch | Action::Delete | Action::Move),
        ),
    ] {
        check_required(key, is_present, is_required, &context)?;
        check_allowed(key, is_present, is_required || is_optional, &context)?;
    }
    if action == Action::Move {
        check_value("server_index", event.server_index, 0..=workload.cluster.server_count - 1)?;
    }
    let names = [event.group.as_ref(), event.parent_group.as_ref().or(event.group.as_ref())];
    names.iter().flatten().try_for_each(|name| check_group_name(workload, name))?;
    match names.map(|name| Some(workload.groups[workload.find_group(name?)?].page_count)) {
        [Some([_, max_count]), Some([min_count, _])] if action == Action::Branch => {
            check_condition(max_count <= min_count, || {
                format!(
                    "page_count of a branch is up to {max_count}, but its parent may have only {min_count}"
                )
            })
        }
        _ => Ok(()),
    }
}

fn check_source(workload: &Workload, metric: Metric, key: &str, source: &str) -> Check {
    let (is_valid_source, expected_source) = match metric {
        Metric::RefusalMs | Metric::RefusalsPerS => (
            workload
                .find_stream(source)
                .is_some_and(|index| workload.streams[index].accepts_refusals),
            "the name of a stream with accepts_refusals",
        ),
        Metric::LatencyMs
        | Metric::FirstLatencyMs
        | Metric::ThroughputPerS
        | Metric::GoodputPerS => (workload.find_stream(source).is_some(), "the name of a stream"),
        Metric::ActionMs | Metric::PauseMs => {
            (workload.find_event(source).is_some(), "the name of an event")
        }
        Metric::ObjectStoreMib
        | Metric::ObjectStoreRequestsPerS
        | Metric::ObjectStorePutsPerS
        | Metric::ReclaimDelayS => (source == "cluster", "\"cluster\""),
    };
    check_condition(is_valid_source, || {
        format!("{key} is {source:?}; metric {:?} needs {expected_source}", format_variant(metric))
    })
}

fn check_threshold(workload: &Workload, threshold: &Threshold) -> Check {
    check_source(workload, threshold.metric, "source", &threshold.source)?;
    check_range("baseline_s", threshold.baseline_s, TIMES)?;
    if let Some(source) = &threshold.baseline_source {
        check_source(workload, threshold.metric, "baseline_source", source)?;
        check_required("baseline_s", threshold.baseline_s.is_some(), true, "baseline_source")?;
    }
    let context = format!("metric {:?}", format_variant(threshold.metric));
    let is_goodput = threshold.metric == Metric::GoodputPerS;
    check_required("deadline_ms", threshold.deadline_ms.is_some(), is_goodput, &context)?;
    check_allowed("deadline_ms", threshold.deadline_ms.is_some(), is_goodput, &context)?;
    check_value("deadline_ms", threshold.deadline_ms, NUMBERS)?;
    let needs_resources = threshold.metric == Metric::ReclaimDelayS;
    check_required("[resources]", workload.resources.is_some(), needs_resources, &context)?;
    let has_limit = threshold.max_value.is_some() || threshold.min_value.is_some();
    check_condition(has_limit, || "max_value or min_value is required".into())?;
    check_value("max_value", threshold.max_value, 0.0..=f64::INFINITY)?;
    check_value("min_value", threshold.min_value, 0.0..=f64::INFINITY)?;
    check_window(threshold.start_s, threshold.end_s)?;
    let is_partitioned = threshold.partition_by != Partitioning::None;
    check_allowed("partition_by", is_partitioned, threshold.metric == Metric::LatencyMs, &context)
}

fn check_group_name(workload: &Workload, name: &str) -> Check {
    check_condition(workload.find_group(name).is_some(), || {
        format!("group {name:?} is not defined")
    })
}

fn check_unique_names<'a>(table: &str, mut names: impl Iterator<Item = &'a String>) -> Check {
    let mut seen_names = BTreeSet::new();
    let duplicate = names.find(|name| !seen_names.insert(*name));
    duplicate.map_or(Ok(()), |name| Err(format!("{table} {name:?} is defined twice")))
}

fn check_window(start_s: f64, end_s: Option<f64>) -> Check {
    check_value("start_s", Some(start_s), TIMES)?;
    check_value("end_s", end_s, start_s..=MAX_TIME_S)
}

fn check_weights(key: &str, weights: &[f64]) -> Check {
    for &weight in weights {
        check_value(&format!("a weight in {key}"), Some(weight), NUMBERS)?;
    }
    check_condition(weights.iter().any(|&weight| weight > 0.0), || {
        format!("{key} has no positive weight")
    })
}

fn check_range<T: PartialOrd + Debug + Copy>(
    key: &str,
    range: Option<[T; 2]>,
    limits: RangeInclusive<T>,
) -> Check {
    let Some([min, max]) = range else { return Ok(()) };
    check_value(&format!("{key}[0]"), Some(min), limits.clone())?;
    check_value(&format!("{key}[1]"), Some(max), min..=*limits.end())
}

fn check_value<T: PartialOrd + Debug>(
    key: &str,
    value: Option<T>,
    limits: RangeInclusive<T>,
) -> Check {
    let Some(value) = value else { return Ok(()) };
    let (min, max) = (limits.start(), limits.end());
    check_condition(limits.contains(&value), || {
        format!("{key} is {value:?}; expected {min:?} to {max:?}")
    })
}

fn check_allowed(key: &str, is_present: bool, is_allowed: bool, context: &str) -> Check {
    check_condition(!is_present || is_allowed, || format!("{key} does not apply to {context}"))
}

fn check_required(key: &str, is_present: bool, is_required: bool, context: &str) -> Check {
    check_condition(is_present || !is_required, || format!("{key} is required for {context}"))
}

fn check_condition(condition: bool, format_message: impl FnOnce() -> String) -> Check {
    if condition { Ok(()) } else { Err(format_message()) }
}

#[cfg(test)]
mod tests {
    use crate::workload::{Workload, parse_test_workload};

    #[test]
    fn every_bundled_workload_is_valid_with_any_line_ending() {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
        let entries = walkdir::WalkDir::new(directory).into_iter().map(Result::unwrap);
        let files: Vec<_> = entries.filter(|entry| entry.file_type().is_file()).collect();
        assert!(!files.is_empty());
        for file in files {
            let text = std::fs::read_to_string(file.path()).unwrap();
            let workload: Workload =
                text.parse().unwrap_or_else(|error| panic!("{file:?}: {error}"));
            let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
            assert_eq!(windows_text.parse::<Workload>().unwrap(), workload);
        }
    }

    #[test]
    fn errors_name_the_key_and_its_value() {
        let stream = "[[stream]]\nname = 's'\ngroup = 'main'\nrate_per_s = 1\noperation =";
        let event = "[[event]]\nname = 'e'\nstart_s = 1\naction =";
        let threshold = "[[threshold]]\nstatistic = 'max'\nmax_value = 1\nmetric =";
        for (sections, expected_message) in [
            (format!("{stream} 'read'\nrate = 1"), "unknown field `rate`"),
            (format!("{stream} 'commit'"), "record_bytes is required for operation \"commit\""),
            (format!("{stream} 'commit'\nrecord_bytes = [[8193, 1]]"), "is 8193; expected 1 to"),
            (format!("{stream} 'commit'\nrecord_bytes = []"), "has no positive weight"),
            (format!("{stream} 'read'\nbatch_size = [3, 2]"), "batch_size[1] is 2; expected 3"),
            (format!("{stream} 'read'\npage_zipf = nan"), "page_zipf is NaN"),
            (format!("{stream} 'read'\npage_pattern = 'append'"), "does not apply to operation"),
            (format!("{stream} 'read'\n{stream} 'read'"), "stream \"s\" is defined twice"),
            (format!("{event} 'move'\ngroup = 'other'"), "group \"other\" is not defined"),
            (format!("{event} 'kill'\nserver_index = 0"), "downtime_s is required"),
            (format!("{threshold} 'pause_ms'\nsource = 'cluster'"), "needs the name of an event"),
            (
                format!("{stream} 'read'\n{threshold} 'refusal_ms'\nsource = 's'"),
                "a stream with accepts_refusals",
            ),
            (
                format!("{stream} 'read'\n{threshold} 'goodput_per_s'\nsource = 's'"),
                "deadline_ms is required",
            ),
            (
                "[resources]\ninterval_s = 1\ncatalog_object_count = [10, 3]".into(),
                "catalog_object_count[1] is 3; expected 10",
            ),
        ] {
            let message = parse_test_workload(&sections).unwrap_err().to_string();
            assert!(message.contains(expected_message), "{message}");
        }
    }
}
