//! The event loops that poll connections, and the balancing of connections between them.

mod balancer;
mod busy_poll;

use std::sync::Arc;

use bytes::Bytes;
use pagestore_platform::Executor;
use pagestore_protocol::Response;
use pagestore_scheduler::{Overloaded, Resource, Scheduler};
use tokio::{runtime::Handle, sync::Notify, task::JoinSet};

pub(crate) use self::balancer::{ConnectionLoad, DEFAULT_BALANCE_THRESHOLD};
use self::{
    balancer::{ReactorLoad, balance_reactors},
    busy_poll::poll_after_activity,
};
use crate::ServerSettings;

pub(crate) struct Reactor {
    pub runtime: Handle,
    pub load: Arc<ReactorLoad>,
    /// Reports the contention of the read loop and its heaviest databases.
    pub time: Resource,
    /// For lack of reactor time, and for lack of disk time.
    pub read_refusals: [ReadRefusal; 2],
    /// To be notified in each round of the read loop. `None` unless the reactor busy-polls.
    pub activity: Option<Arc<Notify>>,
}

/// The response to a read that is refused for lack of `resource`.
pub(crate) struct ReadRefusal {
    pub resource: Resource,
    pub error: Bytes,
}

impl ReadRefusal {
    fn new(resource: &Resource) -> Self {
        let error = Overloaded { resource_name: resource.get_name() }.into();
        Self { resource: resource.clone(), error: Response::encode_error(&error) }
    }
}

/// Describes `runtimes`, and spawns the tasks that `settings` enable for them into `tasks`.
pub(crate) fn start_reactors(
    runtimes: &[Handle],
    executor: Executor,
    settings: &ServerSettings,
    scheduler: &Scheduler,
    disk_time: Option<&Resource>,
    tasks: &mut JoinSet<()>,
) -> Vec<Reactor> {
    let mut reactors = Vec::new();
    for runtime in runtimes {
        let activity = (!settings.busy_poll.is_zero()).then(Arc::<Notify>::default);
        if let Some(activity) = &activity {
            tasks.spawn_on(poll_after_activity(activity.clone(), settings.busy_poll), runtime);
        }
        let reactor_time = scheduler.create_resource("reactor_cpus", 1);
        reactors.push(Reactor {
            runtime: runtime.clone(),
            load: Arc::default(),
            read_refusals: [&reactor_time, disk_time.unwrap_or(&reactor_time)]
                .map(ReadRefusal::new),
            time: reactor_time,
            activity,
        });
    }
    if let Some(threshold) = settings.balance_threshold {
        let loads = reactors.iter().map(|reactor| reactor.load.clone()).collect();
        tasks.spawn(balance_reactors(
            loads,
            runtimes.to_vec(),
            settings.primary_reactor_count.min(runtimes.len()),
            executor,
            threshold,
        ));
    }
    reactors
}
