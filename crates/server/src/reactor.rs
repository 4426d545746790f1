//! What a connection knows about the reactor that polls it.

use std::sync::Arc;

use pagestore_platform::Executor;
use pagestore_scheduler::{Resource, Scheduler};
use tokio::{runtime::Handle, sync::Notify, task::JoinSet};

use crate::{
    ServerSettings,
    balancer::{ReactorLoad, balance_reactors},
    busy_poll::poll_after_activity,
};

pub(crate) struct Reactor {
    pub runtime: Handle,
    pub load: Arc<ReactorLoad>,
    /// One permit, for the next turn of a connection with a backlog.
    pub backlog_turns: Resource,
    /// To be notified in each turn. `None` unless the reactor busy-polls.
    pub activity: Option<Arc<Notify>>,
}

/// Describes `runtimes`, and spawns the tasks that `settings` enable for them into `tasks`.
pub(crate) fn start_reactors(
    runtimes: &[Handle],
    executors: [Executor; 2],
    settings: &ServerSettings,
    scheduler: &Scheduler,
    tasks: &mut JoinSet<()>,
) -> Vec<Reactor> {
    let mut reactors = Vec::new();
    for runtime in runtimes {
        let activity = (!settings.busy_poll.is_zero()).then(Arc::<Notify>::default);
        if let Some(activity) = &activity {
            tasks.spawn_on(poll_after_activity(activity.clone(), settings.busy_poll), runtime);
        }
        let backlog_turns = scheduler.create_resource("reactor_cpus", 1);
        reactors.push(Reactor {
            runtime: runtime.clone(),
            load: Arc::default(),
            backlog_turns,
            activity,
        });
    }
    if let Some(threshold) = settings.balance_threshold {
        let primary_count = runtimes.len() - settings.reserve_reactor_count;
        let loads = reactors.iter().map(|reactor| reactor.load.clone()).collect();
        tasks.spawn(balance_reactors(
            loads,
            runtimes[..primary_count].to_vec(),
            executors,
            threshold,
        ));
    }
    reactors
}
