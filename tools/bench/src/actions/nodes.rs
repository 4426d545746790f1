//! The actions that stop a server or the object store, and start it again.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};

use super::{ActionRunner, observed};
use crate::{
    BenchError,
    cluster::{NodeOperation, NodeTarget},
    measurements::{ActionOutcome, ActionSample, AffectedDatabases},
    workload::{Action, Event},
};

/// Returns the index of the server or log server that action `index` of `event` interrupts.
fn select_target_index(event: &Event, index: usize, target_count: usize) -> usize {
    let first_index = event.server_index.or(event.log_server_index);
    (first_index.expect("a server action has a target") + index * event.server_step.unwrap_or(1))
        % target_count
}

/// Returns the operations that start a server action, and the one that ends it.
fn list_operations(action: Action) -> (&'static [NodeOperation], NodeOperation) {
    match action {
        Action::Restart => (&[NodeOperation::Stop], NodeOperation::Start),
        Action::Kill => (&[NodeOperation::Kill], NodeOperation::Start),
        Action::Destroy => (&[NodeOperation::Kill, NodeOperation::Erase], NodeOperation::Start),
        _ => (&[NodeOperation::Suspend], NodeOperation::Resume),
    }
}

impl ActionRunner<'_> {
    pub(super) async fn interrupt_server(
        &self,
        event: &Event,
        index: usize,
        sample: &mut ActionSample,
    ) -> Result<ActionOutcome, BenchError> {
        let server_index = select_target_index(event, index, self.cluster.servers.len());
        let _lock = self.server_locks[server_index].lock().await;
        let id = self.cluster.get_server_id(server_index);
        let databases = self.client.list_all_databases(false).await;
        let databases = databases.map_err(BenchError::for_request("list the databases"))?;
        let ids = databases.iter().filter(|info| info.server.id == *id).map(|info| info.id);
        sample.affected = AffectedDatabases::Listed(ids.collect());

        let (stop_operations, start_operation) = list_operations(event.action);
        self.context.clock.sleep_until(event.get_start(index)).await;
        self.is_server_running[server_index].set(false);
        let target = NodeTarget::Server(server_index);
        self.interrupt_node(event, target, stop_operations, start_operation, sample).await?;
        self.is_server_running[server_index].set(true);
        if event.action == Action::Restart {
            self.context.check_shutdown_time(id, sample.action_ms);
        }
        Ok(ActionOutcome::Completed)
    }

    pub(super) async fn interrupt_log_server(
        &self,
        event: &Event,
        index: usize,
        sample: &mut ActionSample,
    ) -> Result<ActionOutcome, BenchError> {
        let target_index = select_target_index(event, index, self.cluster.log_servers.len());
        let _lock = self.log_server_locks[target_index].lock().await;
        self.context.clock.sleep_until(event.get_start(index)).await;
        sample.affected = AffectedDatabases::All;
        let (stop_operations, start_operation) = list_operations(event.action);
        let target = NodeTarget::LogServer(target_index);
        self.interrupt_node(event, target, stop_operations, start_operation, sample).await?;
        Ok(ActionOutcome::Completed)
    }

    pub(super) async fn interrupt_object_store(
        &self,
        event: &Event,
        index: usize,
        sample: &mut ActionSample,
    ) -> Result<ActionOutcome, BenchError> {
        let _lock = self.object_store_lock.lock().await;
        self.context.clock.sleep_until(event.get_start(index)).await;
        sample.affected = AffectedDatabases::All;
        let (suspend, resume) = ([NodeOperation::Suspend], NodeOperation::Resume);
        self.interrupt_node(event, NodeTarget::ObjectStore, &suspend, resume, sample).await?;
        Ok(ActionOutcome::Completed)
    }

    /// Stops a node, and starts it after `downtime_s` even if the stop has failed. It leaves the
    /// duration of the stop in `sample.action_ms`.
    async fn interrupt_node(
        &self,
        event: &Event,
        target: NodeTarget,
        stop_operations: &[NodeOperation],
        start_operation: NodeOperation,
        sample: &mut ActionSample,
    ) -> Result<(), BenchError> {
        let clock = &self.context.clock;
        sample.target = self.cluster.get_target_name(target).to_owned();
        sample.start_s = clock.get_time();
        let downtime_s = event.downtime_s.unwrap_or_default();
        if self.cluster.are_actions_observed {
            let (http_client, url) =
                (&self.cluster.http_client, self.cluster.get_target_url(target));
            let exit_time_s =
                observed::observe_interruption(self.context, http_client, url, downtime_s).await?;
            sample.action_ms = (exit_time_s - sample.start_s) * 1e3;
            return Ok(());
        }
        let stop_result = stream::iter(stop_operations)
            .then(|&operation| self.cluster.control_node(target, operation))
            .try_collect::<()>()
            .await;
        sample.action_ms = (clock.get_time() - sample.start_s) * 1e3;
        tokio::time::sleep(Duration::from_secs_f64(downtime_s)).await;
        stop_result.and(self.cluster.control_node(target, start_operation).await)
    }
}
