//! Watches shutdowns, object store requests and disk operations.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use pagestore_bucket::{LoggedRequest, RequestKind};
use pagestore_manifest::{ObjectName, get_layer_prefix};
use pagestore_platform::{DiskOperation, DiskOperationKind};
use pagestore_storage::Attachment;
use pagestore_types::{DatabaseId, Generation, ReadTarget, Receipt};
use tokio::time::{Instant, sleep};

use crate::{
    cluster::{Cluster, Process},
    context::Context,
    report::{Violation, ensure},
};

pub(crate) const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What has been seen of one server process.
#[derive(Default)]
struct Observations {
    /// The attachments that have not stopped, each with the last time at which it was active.
    attachments: Vec<(Arc<Attachment>, Instant)>,
    stopped_generations: BTreeSet<(DatabaseId, Generation)>,
    removed_directories: BTreeSet<PathBuf>,
}

pub(crate) async fn monitor_cluster(context: Rc<Context>, cluster: Rc<Cluster>) {
    let mut observations = BTreeMap::<String, Observations>::new();
    loop {
        sleep(POLL_INTERVAL).await;
        // Requests are checked first, so only against shutdowns that finished before they started.
        for request in context.store.take_requests() {
            tracing::trace!(target: "store", "{} {:?} {}", request.client_name, request.kind, request.key);
            context.recorder.add_to_digest((
                &request.client_name,
                request.kind as u8,
                &request.key,
            ));
            if let Some(observations) = observations.get(&*request.client_name) {
                context
                    .recorder
                    .check_result(&request.client_name, observations.check_request(&request));
            }
        }
        for process in cluster.servers.iter().map(|host| host.get_process()) {
            let result =
                observations.entry(process.name.clone()).or_default().check_process(&process);
            context.recorder.check_result(&process.name, result);
            context.recorder.check_result(&process.name, check_followers(&context, &process));
        }
    }
}

fn check_followers(context: &Context, process: &Process) -> Result<(), Violation> {
    let Some(engine) = &*process.engine.borrow() else { return Ok(()) };
    for (&id, &generation) in &*context.ended_token_generations.borrow() {
        let replica = engine.get_replica(id, ReadTarget::AnyReplica(Receipt::default()));
        let follower = replica.filter(|replica| replica.get_attachment().is_none());
        ensure!(
            follower.is_none_or(|follower| follower.get_token_generation() > generation),
            "a follower of {id} serves reads after a deletion or a revocation has returned"
        );
    }
    Ok(())
}

impl Observations {
    fn check_request(&self, request: &LoggedRequest) -> Result<(), Violation> {
        let (key, name) = (&request.key, ObjectName::parse(&request.key));
        let Some(name) = name.filter(|_| request.kind == RequestKind::Put) else { return Ok(()) };
        let is_stopped = self.stopped_generations.iter().any(|(database_id, generation)| {
            *generation == name.generation && key.starts_with(&get_layer_prefix(*database_id))
        });
        ensure!(!is_stopped, "P3: {key} is uploaded after the shutdown of its attachment");
        Ok(())
    }

    fn check_process(&mut self, process: &Process) -> Result<(), Violation> {
        let Some(engine) = &*process.engine.borrow() else { return Ok(()) };
        process
            .disk
            .take_operations()
            .into_iter()
            .try_for_each(|operation| self.check_disk_operation(operation))?;

        self.attachments.retain(|(attachment, _)| !attachment.is_active());
        let mut stopping = Vec::new();
        for (attachment, last_active_time) in self.attachments.drain(..) {
            let diagnostics = attachment.describe();
            if diagnostics.state == "stopped" {
                self.stopped_generations
                    .insert((diagnostics.status.id, diagnostics.status.generation));
                continue;
            }
            ensure!(
                last_active_time.elapsed() <= SHUTDOWN_TIMEOUT,
                "P4: the shutdown of {} has not finished; gate holders: {:?}",
                diagnostics.status.id,
                diagnostics.gate_holders
            );
            stopping.push((attachment, last_active_time));
        }
        let active =
            engine.list_attachments().into_iter().map(|attachment| (attachment, Instant::now()));
        self.attachments = active.chain(stopping).collect();
        Ok(())
    }

    /// An attachment's directory is removed as the last step of its shutdown, and never reused.
    fn check_disk_operation(
        &mut self,
        DiskOperation { kind, path }: DiskOperation,
    ) -> Result<(), Violation> {
        if kind == DiskOperationKind::RemoveDirectory {
            self.removed_directories.insert(path);
            return Ok(());
        }
        let is_removed =
            path.ancestors().any(|directory| self.removed_directories.contains(directory));
        ensure!(!is_removed, "P3: {kind:?} of {} after its directory was removed", path.display());
        Ok(())
    }
}
