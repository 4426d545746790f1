//! The resources of one server.

use std::sync::Arc;

use pagestore_types::sync::Mutex;

use crate::{Resource, ResourceReport, WorkClass};

/// Lists the resources of one server, for what concerns all of them. Clones share the list.
#[derive(Clone, Default)]
pub struct Scheduler {
    resources: Arc<Mutex<Vec<Resource>>>,
}

impl Scheduler {
    /// Creates and registers a resource. `name` appears in metrics and errors, and ends in its unit.
    pub fn create_resource(&self, name: &'static str, capacity: u64) -> Resource {
        let resource = Resource::new(name, capacity);
        self.register_resource(resource.clone());
        resource
    }

    pub fn register_resource(&self, resource: Resource) {
        self.resources.lock().push(resource);
    }

    /// Sets how far `class` is behind, from 0 (not at all) to 1 (clients wait for it). Its share of
    /// every resource rises accordingly.
    pub fn set_backlog(&self, class: WorkClass, backlog: f64) {
        let share = class.compute_share(backlog);
        self.resources.lock().iter().for_each(|resource| resource.set_share(class, share));
    }

    /// Returns a report for each name, sorted by it. Resources with the same name are added up, and
    /// their `saturated_time` is the mean.
    pub fn list_reports(&self) -> Vec<ResourceReport> {
        let mut resources = self.resources.lock().clone();
        resources.sort_by_key(Resource::get_name);
        let create_report = |instances: &[Resource]| {
            let mut report = instances[0].create_report();
            instances[1..].iter().for_each(|other| report.merge_report(other.create_report()));
            report.saturated_time /= instances.len() as u32;
            report
        };
        resources
            .chunk_by(|left, right| left.get_name() == right.get_name())
            .map(create_report)
            .collect()
    }
}
