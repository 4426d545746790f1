//! The resources of one server.

use std::sync::Arc;

use parking_lot::Mutex;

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

    /// Returns a report for each resource, in the order of their registration.
    pub fn list_reports(&self) -> Vec<ResourceReport> {
        self.resources.lock().iter().map(Resource::create_report).collect()
    }
}
