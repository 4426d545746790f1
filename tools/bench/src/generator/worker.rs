//! One generator thread: its runtime, its client and the commands that it serves.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    io,
    rc::Rc,
    sync::Arc,
};

use futures::{StreamExt, stream};
use pagestore_client::{ApiError, Client, DatabaseId};
use parking_lot::Mutex;
use tokio::{
    runtime,
    sync::{Semaphore, mpsc, oneshot},
    task::spawn_local,
};

use super::{
    LiveStatistics,
    database::{DatabaseActivity, DatabaseHistory, LiveDatabase, Origin},
    pacer::Pacer,
    traffic::{Schedule, Traffic},
};
use crate::{
    cluster::cpu_layout::pin_current_thread,
    context::{RunContext, ViolationKind},
    measurements::Measurements,
    sender_log::SenderLog,
};

const MAX_LOAD_COMMITS_IN_FLIGHT: usize = 48;
const MAX_CONCURRENT_FINAL_CHECKS: usize = 32;

pub(crate) enum Command {
    /// Creates and loads a database. Arrivals for its slot are sent from then on.
    Create {
        slot_index: usize,
        origin: Origin,
        reply: oneshot::Sender<Result<Arc<DatabaseActivity>, ApiError>>,
    },
    /// Replies with the log for a branch of one of this thread's databases.
    BranchLog { parent_id: DatabaseId, reply: oneshot::Sender<SenderLog> },
    /// Runs the streams, and replies when the last operation has ended.
    Run { reply: oneshot::Sender<()> },
    /// Checks each database, verifies the sampled pages and ends the thread.
    Finish { reply: oneshot::Sender<Measurements> },
}

pub(crate) struct WorkerConfig {
    pub context: Arc<RunContext>,
    pub client: Client,
    pub slot_indexes: Vec<usize>,
    pub cpus: Vec<usize>,
    pub may_poll: bool,
    pub statistics: Arc<Mutex<LiveStatistics>>,
}

struct Worker {
    traffic: Rc<Traffic>,
    client: Client,
    load_permits: Semaphore,
    creation_counts: RefCell<HashMap<usize, u32>>,
    /// The history of every database that this thread has created, deleted ones included.
    histories: RefCell<Vec<Rc<RefCell<DatabaseHistory>>>>,
}

/// Serves commands until [`Command::Finish`], or until the channel is closed.
pub(crate) fn run_worker(
    config: WorkerConfig,
    mut commands: mpsc::Receiver<Command>,
) -> io::Result<()> {
    pin_current_thread(&config.cpus)?;
    super::arena::use_private_arena();
    let runtime =
        runtime::Builder::new_current_thread().enable_all().build_local(Default::default())?;
    let context = config.context.clone();
    let worker = Rc::new(Worker {
        traffic: Rc::new(Traffic::new(config.context, config.statistics)),
        client: config.client,
        load_permits: Semaphore::new(MAX_LOAD_COMMITS_IN_FLIGHT),
        creation_counts: RefCell::default(),
        histories: RefCell::default(),
    });
    let finish_reply = runtime.block_on(async {
        let mut run_state = Some((
            Schedule::new(&context.plan, &config.slot_indexes),
            Pacer::new(config.may_poll)?,
        ));
        while let Some(command) = commands.recv().await {
            let worker = worker.clone();
            match command {
                Command::Create { slot_index, origin, reply } => {
                    spawn_local(async move {
                        reply.send(worker.create_database(slot_index, origin).await).ok()
                    });
                }
                Command::BranchLog { parent_id, reply } => {
                    let histories = worker.histories.borrow();
                    let history =
                        histories.iter().rfind(|history| history.borrow().id == parent_id);
                    _ = reply.send(
                        history.expect("this thread has the parent").borrow().log.create_branch(),
                    );
                }
                Command::Run { reply } => {
                    let (schedule, pacer) = run_state.take().expect("a worker runs once");
                    let run = worker.traffic.clone().run_schedule(schedule, pacer);
                    spawn_local(async move {
                        run.await;
                        reply.send(())
                    });
                }
                Command::Finish { reply } => {
                    tokio::select! {
                        () = worker.check_final_states() => return Ok(Some(reply)),
                        None = commands.recv() => break,
                    }
                }
            }
        }
        io::Result::Ok(None)
    })?;

    let Some(reply) = finish_reply else { return Ok(()) };
    let databases = worker.histories.take().into_iter().map(|history| {
        let history = Rc::into_inner(history).expect("every operation has ended");
        history.into_inner().verify_pages(&context)
    });
    let unsampled_counts = worker.traffic.unsampled_counts.take();
    let _ = reply.send(Measurements {
        databases: databases.collect(),
        unsampled_counts,
        ..Measurements::default()
    });
    Ok(())
}

impl Worker {
    async fn create_database(
        &self,
        slot_index: usize,
        origin: Origin,
    ) -> Result<Arc<DatabaseActivity>, ApiError> {
        let creation_count = *self
            .creation_counts
            .borrow_mut()
            .entry(slot_index)
            .and_modify(|count| *count += 1)
            .or_insert(0);
        let (context, key) = (&self.traffic.context, (slot_index, creation_count));
        let database =
            LiveDatabase::create(context, &self.client, key, origin, &self.load_permits).await?;
        let activity = database.activity.clone();
        self.histories.borrow_mut().push(database.history.clone());
        self.traffic.databases.borrow_mut().insert(slot_index, Rc::new(database));
        Ok(activity)
    }

    async fn check_final_states(&self) {
        let context = &self.traffic.context;
        let databases = self.traffic.databases.take().into_iter();
        let (success_count, is_cluster_down) = (Cell::new(0_usize), Cell::new(false));
        let check_database = async |(slot_index, database): (usize, Rc<LiveDatabase>)| {
            let earlier_count = success_count.get();
            let result = match is_cluster_down.get() {
                true => Err(ApiError::unavailable(
                    "skipped, because no check has succeeded within a timeout",
                )),
                false => database.check_final_state(context).await,
            };
            let Err(error) = result else { return success_count.set(success_count.get() + 1) };
            is_cluster_down.set(
                is_cluster_down.get()
                    || (error.is_retryable() && success_count.get() == earlier_count),
            );
            let kind = match error.is_retryable() {
                true => ViolationKind::Timeout,
                false => ViolationKind::NonRetryableError,
            };
            context.violations.record(kind, || {
                format!("final check of {}: {error}", context.plan.format_slot(slot_index))
            });
        };
        stream::iter(databases.filter(|(_, database)| !database.is_deleted()))
            .for_each_concurrent(MAX_CONCURRENT_FINAL_CHECKS, &check_database)
            .await;
    }
}
