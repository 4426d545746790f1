//! The metrics that say which resource is short, and which class of work uses it.

use std::fmt;

use pagestore_scheduler::{MemoryAccount, MemoryAccounts, ResourceReport};
use prometheus_client::{
    encoding::{DescriptorEncoder, NoLabelSet},
    metrics::MetricType,
};

pub(super) fn encode_account_metrics(
    encoder: &mut DescriptorEncoder<'_>,
    accounts: &MemoryAccounts,
) -> fmt::Result {
    let balances = MemoryAccount::ALL.map(|it| (it.get_name(), accounts.get_balance(it)));
    let help = "What a memory account is guaranteed or has borrowed. The cache has all the rest.";
    let mut metric =
        encoder.encode_descriptor("memory_account_bytes", help, None, MetricType::Gauge)?;
    balances.iter().try_for_each(|&(name, balance)| {
        metric.encode_family(&[("account", name)])?.encode_gauge(&balance.capacity_bytes)
    })
}

pub(super) fn encode_resource_metrics(
    encoder: &mut DescriptorEncoder<'_>,
    reports: &[ResourceReport],
) -> fmt::Result {
    let help = "What each class of work holds of a resource, in the unit that ends its name.";
    let mut metric = encoder.encode_descriptor("resource_usage", help, None, MetricType::Gauge)?;
    for report in reports {
        for (class, usage) in report.usage_by_class {
            let labels = [("resource", report.name), ("class", class.get_name())];
            metric.encode_family(&labels)?.encode_gauge(&usage)?;
        }
    }
    let mut encode_gauges = |name, help, select: fn(&ResourceReport) -> u64| {
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        reports.iter().try_for_each(|report| {
            metric.encode_family(&[("resource", report.name)])?.encode_gauge(&select(report))
        })
    };
    encode_gauges("resource_capacity", "The capacity of a resource.", |report| report.capacity)?;
    encode_gauges("resource_waiters", "Requests that wait for a resource.", |report| {
        report.waiter_count as u64
    })?;
    let mut encode_counters = |name, help, select: fn(&ResourceReport) -> f64| {
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        reports.iter().try_for_each(|report| {
            let labels = [("resource", report.name)];
            metric
                .encode_family(&labels)?
                .encode_counter::<NoLabelSet, _, u64>(&select(report), None)
        })
    };
    encode_counters("resource_refusals", "Requests refused for lack of a resource.", |report| {
        report.refusal_count as f64
    })?;
    encode_counters("resource_saturated_seconds", "Time in which any request waited.", |report| {
        report.saturated_time.as_secs_f64()
    })
}
