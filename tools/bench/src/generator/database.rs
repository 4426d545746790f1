//! The log sender and the compute node of one database.

use std::{
    cell::RefCell,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_client::{
    ApiError, Client, CreateOptions, Database, DatabaseId, DatabaseName, LimitsUpdate, Lsn,
    ServerId, VersionQuery, Writer,
};
use rand::Rng;
use tokio::sync::Semaphore;

use super::selection::Selector;
use crate::{
    arrivals::ArrivalProcess,
    context::{RunContext, ViolationKind},
    measurements::{DatabaseSamples, StreamSamples},
    random::Purpose,
    sender_log::SenderLog,
    verification::{PageSample, find_mismatches},
    workload::OperationKind,
};

const LOAD_PAGES_PER_COMMIT: u32 = 64;
const MAX_LOAD_COMMITS_IN_FLIGHT: usize = 16;
/// The initial load is not measured, so it outlasts this many request timeouts without progress.
const MAX_LOAD_TIMEOUT_COUNT: u32 = 4;
/// Bounds what is reserved for a stream whose rate is far above what can complete.
const MAX_RESERVED_COUNT: f64 = 32e6;

/// The state of a database that its generator thread shares with the event runner.
pub(crate) struct DatabaseActivity {
    pub id: DatabaseId,
    /// The bits of a non-negative `f64`, which order as the number does. Zero before any arrival.
    pub latest_arrival_bits: AtomicU64,
    /// Set before the delete call. From then on `database_not_found` is an expected reply.
    pub is_delete_started: AtomicBool,
    /// Set when the delete call has returned. From then on arrivals are skipped.
    pub is_deleted: AtomicBool,
}

/// Where the initial pages of a database come from.
pub(crate) enum Origin {
    Load {
        server: Option<ServerId>,
    },
    /// `log` is that of the parent, through the LSN of the branch.
    Branch {
        parent_id: DatabaseId,
        log: Box<SenderLog>,
    },
}

/// An open database. Dropping it closes its connection; its history stays with the thread.
pub(crate) struct LiveDatabase {
    pub handle: Database,
    pub writer: Writer,
    pub activity: Arc<DatabaseActivity>,
    pub history: Rc<RefCell<DatabaseHistory>>,
}

/// What was sent to one database and what came back.
pub(crate) struct DatabaseHistory {
    pub id: DatabaseId,
    pub slot_index: usize,
    pub log: SenderLog,
    /// One entry per stream of the group.
    pub streams: Vec<StreamState>,
    pub page_samples: Vec<PageSample>,
}

pub(crate) struct StreamState {
    pub selector: Selector,
    pub has_started: bool,
    pub in_flight_count: u32,
    pub samples: StreamSamples,
}

impl LiveDatabase {
    /// Creates a database and loads its initial pages. `creation_count` is the number of databases
    /// that the slot has held before; `load_permits` bounds the thread's commits in flight.
    pub async fn create(
        context: &RunContext,
        client: &Client,
        (slot_index, creation_count): (usize, u32),
        origin: Origin,
        load_permits: &Semaphore,
    ) -> Result<Self, ApiError> {
        let name: DatabaseName = format!("{}-{slot_index}", context.name_prefix).parse()?;
        let retention_s = Some(context.plan.workload.cluster.history_retention_s.ceil() as u64);
        let page_size = Some(context.plan.workload.page_size);
        let (info, parent_log) = match origin {
            Origin::Load { server } => {
                let options =
                    CreateOptions { page_size, retention_s, server, ..CreateOptions::default() };
                (client.create_database(name, options).await?, None)
            }
            Origin::Branch { parent_id, log } => {
                let version = Some(VersionQuery::Lsn(log.get_last_version().lsn));
                (client.create_branch(parent_id, name, version).await?, Some(*log))
            }
        };
        let handle = client.open_database_from_info(info);
        if let follower_count @ Some(_) = context.plan.workload.cluster.follower_count {
            let update =
                LimitsUpdate { follower_count: Some(follower_count), ..Default::default() };
            handle.update_limits(update).await?;
        }
        let history = DatabaseHistory::new(context, handle.get_id(), slot_index, creation_count);
        let database = Self {
            writer: handle.open_writer().await?,
            activity: Arc::new(DatabaseActivity {
                id: handle.get_id(),
                latest_arrival_bits: AtomicU64::new(0),
                is_delete_started: AtomicBool::new(false),
                is_deleted: AtomicBool::new(false),
            }),
            handle,
            history: Rc::new(RefCell::new(history)),
        };
        let page_count = context.plan.slots[slot_index].initial_page_count;
        match parent_log {
            Some(log) => database.history.borrow_mut().log = log,
            None => database.load_pages(page_count, load_permits).await?,
        }
        Ok(database)
    }

    async fn load_pages(&self, page_count: u32, permits: &Semaphore) -> Result<(), ApiError> {
        let load_next_pages = async |_| {
            let _permit = permits.acquire().await;
            let commit = {
                let log = &mut self.history.borrow_mut().log;
                let first_page = log.get_last_version().page_count;
                let pages = first_page..page_count.min(first_page + LOAD_PAGES_PER_COMMIT);
                log.append_commit(None, &Vec::from_iter(pages))
            };
            let (lsn, mut timeout_count) = (commit.lsn, 0);
            // The writer keeps resending a commit whose acknowledgement has timed out.
            drop(self.writer.submit_commit(commit)?);
            loop {
                match self.writer.wait_until_durable_or_stalled(lsn).await {
                    Err(error)
                        if error.is_retryable() && timeout_count < MAX_LOAD_TIMEOUT_COUNT =>
                    {
                        timeout_count += 1
                    }
                    result => return result,
                }
            }
        };
        stream::iter(0..page_count.div_ceil(LOAD_PAGES_PER_COMMIT))
            .map(&load_next_pages)
            .buffer_unordered(MAX_LOAD_COMMITS_IN_FLIGHT)
            .try_collect::<()>()
            .await?;
        self.history.borrow_mut().log.finish_initial_load();
        Ok(())
    }

    pub fn is_deleted(&self) -> bool {
        self.activity.is_deleted.load(Ordering::Relaxed)
    }

    /// Checks the durable LSN after the run, and samples one random page at it.
    pub async fn check_final_state(&self, context: &RunContext) -> Result<(), ApiError> {
        let durable_lsn = self.handle.get_status().await?.durable_lsn;
        let (slot_index, acknowledged_lsn, version) = {
            let DatabaseHistory { slot_index, log, .. } = &*self.history.borrow();
            (
                *slot_index,
                log.find_durable_version(f64::INFINITY).lsn,
                log.find_version(durable_lsn),
            )
        };
        let Some(version) = version.filter(|_| durable_lsn >= acknowledged_lsn) else {
            context.violations.record(ViolationKind::DurableLsnDecreased, || {
                format!(
                    "{}: durable_lsn is {durable_lsn}; expected the end of a commit at or above \
                     {acknowledged_lsn}",
                    context.plan.format_slot(slot_index)
                )
            });
            return Ok(());
        };
        let seed = context.plan.create_seed(Purpose::FinalCheck).derive(slot_index as u64);
        let page = seed.create_generator().random_range(0..version.page_count);
        let content = self.handle.read_page(page.into(), durable_lsn).await?;
        self.history.borrow_mut().page_samples.push(PageSample::new(page, durable_lsn, &content));
        Ok(())
    }
}

impl DatabaseHistory {
    fn new(context: &RunContext, id: DatabaseId, slot_index: usize, creation_count: u32) -> Self {
        let plan = &context.plan;
        let database_key = u64::from(creation_count) << 32 | slot_index as u64;
        let content_seed = plan.create_seed(Purpose::RecordContent).derive(database_key);
        let (mut commit_count, mut record_count, mut verified_count) = (0.0, 0.0, 0.0);
        let get_capacity = |count: f64| (count * 1.1).min(MAX_RESERVED_COUNT) as usize;
        let mut streams = Vec::new();
        for &stream_index in plan.list_streams(slot_index) {
            let stream = &plan.workload.streams[stream_index];
            let count =
                ArrivalProcess::new(plan, stream_index, slot_index).compute_expected_count(plan);
            let item_count = count * stream.get_mean_batch_size();
            if stream.operation == OperationKind::Commit {
                commit_count += count;
                record_count += item_count;
            } else {
                verified_count += item_count * plan.workload.verify_fraction;
            }
            let samples = Vec::with_capacity(get_capacity(count));
            streams.push(StreamState {
                selector: Selector::new(plan, stream_index, slot_index, database_key),
                has_started: false,
                in_flight_count: 0,
                samples: StreamSamples { stream_index, samples, ..StreamSamples::default() },
            });
        }
        let mut log = SenderLog::new(plan.clone(), content_seed);
        let initial_count = plan.slots[slot_index].initial_page_count as usize;
        log.reserve(get_capacity(commit_count), initial_count + get_capacity(record_count));
        let page_samples = Vec::with_capacity(get_capacity(verified_count));
        Self { id, slot_index, log, streams, page_samples }
    }

    /// Compares the sampled pages with the reference replay, and keeps only the measurements.
    pub fn verify_pages(self, context: &RunContext) -> DatabaseSamples {
        let Self { id, slot_index, log, streams, page_samples } = self;
        let verified_page_count = page_samples.len();
        for PageSample { page, lsn, .. } in find_mismatches(&log, page_samples) {
            context.violations.record(ViolationKind::WrongPage, || {
                let name = context.plan.format_slot(slot_index);
                format!("{name} (id {id}): page {page} at lsn {lsn} differs from the replay")
            });
        }
        let Lsn(log_bytes) = log.get_last_version().lsn;
        let streams = streams.into_iter().map(|stream| stream.samples).collect();
        DatabaseSamples { id, slot_index, streams, log_bytes, verified_page_count }
    }
}
