//! The counters behind `/metrics` and the statistics endpoint.

use std::collections::BTreeMap;

use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::{Metric, Registry},
};
use serde::{Deserialize, Serialize};

use crate::{OperationKind, store::StoreUsage};

/// The stored data, and the requests since the process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    pub object_count: u64,
    /// The sum of the object sizes.
    pub stored_bytes: u64,
    /// The size of the files that hold no object and await reuse or removal.
    pub spare_bytes: u64,
    /// Valid, authenticated S3 requests, counted on arrival.
    pub request_count: u64,
    pub request_count_by_operation: BTreeMap<OperationKind, u64>,
    pub injected_fault_count: u64,
}

pub(crate) struct Metrics {
    registry: Registry,
    requests: BTreeMap<OperationKind, Counter>,
    objects: Gauge,
    stored_bytes: Gauge,
    spare_bytes: Gauge,
    damaged_objects: Gauge,
    pub missing_data_refusals: Counter,
    pub injected_faults: Counter,
    pub storage_errors: Counter,
    pub authentication_failures: Counter,
    pub delayed_connections: Counter,
}

impl Metrics {
    pub fn new() -> Self {
        let mut owned_registry = Registry::with_prefix("pagestore_object_server");
        let registry = &mut owned_registry;
        let requests: Family<_, Counter> = register_metric(registry, "requests", "S3 requests");
        Self {
            requests: (OperationKind::ALL.into_iter())
                .map(|kind| (kind, requests.get_or_create_owned(&[("operation", kind.as_str())])))
                .collect(),
            objects: register_metric(registry, "objects", "Stored objects"),
            stored_bytes: register_metric(registry, "stored_bytes", "Sum of the object sizes"),
            spare_bytes: register_metric(registry, "spare_bytes", "Size of the unused files"),
            damaged_objects: register_metric(
                registry,
                "damaged_objects",
                "Objects whose file was truncated, missing or out of date at start-up",
            ),
            missing_data_refusals: register_metric(
                registry,
                "missing_data_refusals",
                "Requests of a cluster whose data is not in the data directory",
            ),
            injected_faults: register_metric(registry, "injected_faults", "Fault rules applied"),
            storage_errors: register_metric(registry, "storage_errors", "Failed disk operations"),
            authentication_failures: register_metric(
                registry,
                "authentication_failures",
                "Requests without a valid signature",
            ),
            delayed_connections: register_metric(
                registry,
                "delayed_connections",
                "Connections that have waited to replace another at max-connections",
            ),
            registry: owned_registry,
        }
    }

    pub fn count_request(&self, kind: OperationKind) {
        self.requests[&kind].inc();
    }

    pub fn get_statistics(&self, usage: StoreUsage) -> Statistics {
        let request_count_by_operation: BTreeMap<_, _> =
            self.requests.iter().map(|(kind, counter)| (*kind, counter.get())).collect();
        Statistics {
            object_count: usage.object_count,
            stored_bytes: usage.stored_bytes,
            spare_bytes: usage.spare_bytes,
            request_count: request_count_by_operation.values().sum(),
            request_count_by_operation,
            injected_fault_count: self.injected_faults.get(),
        }
    }

    pub fn encode_text(&self, usage: StoreUsage) -> String {
        self.objects.set(usage.object_count as i64);
        self.stored_bytes.set(usage.stored_bytes as i64);
        self.spare_bytes.set(usage.spare_bytes as i64);
        self.damaged_objects.set(usage.damaged_object_count as i64);
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("writing to a String cannot fail");
        text
    }
}

fn register_metric<M: Metric + Clone + Default>(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}
