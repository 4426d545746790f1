//! The state that the handle and the tasks of one log share.
//!
//! No lock is held across an await. `indexed_runs` is taken before `ledger`, `batcher` before
//! `deferred_appends`, and no others are held at once. The tasks on the
//! background runtime take no lock, so their low priority cannot delay a commit.

use std::{
    panic::resume_unwind,
    sync::{Arc, OnceLock},
    time::Duration,
};

use pagestore_bucket::{Bucket, RequestPriority};
use pagestore_platform::Environment;
use pagestore_types::LogId;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    batcher::Batcher,
    ledger::Ledger,
    replication::{Destination, MemberHealth, ReplicationServices, RequiredDestinations},
    store_check::StoreCheck,
    ticket::TicketCompleter,
};
use crate::{LogClosed, LogConfig, LogError, LogPayload, format::StreamId, run_table::RunTable};

/// A job that takes longer is repeated in the foreground. Tasks of a stuck database can occupy
/// every background thread, and must not stop the trim.
const BACKGROUND_JOB_TIMEOUT: Duration = Duration::from_secs(2);

/// A runtime, with the connections to object storage that it drives.
#[derive(Clone)]
pub struct IoRuntime {
    pub runtime: Handle,
    pub bucket: Bucket,
}

/// Where a log does the work that it keeps off the runtime that created it.
#[derive(Clone)]
pub struct LogRuntimes {
    /// Writes the segments. Every commit waits for it, so it should have no other work.
    pub segments: IoRuntime,
    /// Copies the data of checkpoints and merges.
    pub background: IoRuntime,
}

pub(super) struct Append {
    pub stream: StreamId,
    pub payload: LogPayload,
    pub completer: TicketCompleter,
}

impl Append {
    /// Returns whether the writer must be woken.
    fn add_to(self, batcher: &mut Batcher) -> bool {
        batcher.append(self.stream, &self.payload, self.completer, Instant::now())
    }
}

pub(super) struct SharedState {
    pub log_id: LogId,
    pub config: LogConfig,
    pub environment: Environment,
    pub bucket: Bucket,
    /// `bucket` with a lower priority, so that segments overtake packs.
    pub pack_bucket: Bucket,
    /// The runtime of `bucket`, which uploads bulk packs.
    pub foreground: Handle,
    pub runtimes: LogRuntimes,
    pub replication: OnceLock<ReplicationServices>,
    pub member_health: MemberHealth,
    pub desired_destination: watch::Sender<Destination>,
    pub required_destinations: watch::Sender<RequiredDestinations>,
    pub ledger: Mutex<Ledger>,
    /// It lacks the ledger's `unindexed_runs`, which [`Self::lock_runs`] adds.
    pub indexed_runs: Mutex<RunTable>,
    pub indexer_wakeup: Notify,
    /// Every position below this is durable.
    pub durable_position: watch::Sender<u64>,
    /// The number of the last checkpoint snapshot whose cleanup has ended, and its result.
    pub last_cleanup: watch::Sender<(u64, Result<(), LogError>)>,
    pub writer_wakeup: Notify,
    pub merger_wakeup: Notify,
    /// Cancelled when the log is fenced or closed.
    pub stopped: CancellationToken,
    pub fenced: CancellationToken,
    pub fence_reason: OnceLock<String>,
    pub store_check: StoreCheck,
    /// `None` once the log has stopped.
    batcher: Mutex<Option<Batcher>>,
    /// The appends that found `batcher` locked. Its next user adds them first. `None` once the log has stopped.
    deferred_appends: Mutex<Option<Vec<Append>>>,
}

impl SharedState {
    pub fn new(
        log_id: LogId,
        config: LogConfig,
        environment: Environment,
        bucket: Bucket,
        mut runtimes: LogRuntimes,
    ) -> Self {
        let LogRuntimes { segments, background } = &mut runtimes;
        segments.bucket = segments.bucket.clone().with_priority(RequestPriority::Critical);
        background.bucket = background.bucket.clone().with_priority(RequestPriority::Urgent);
        Self {
            log_id,
            environment,
            pack_bucket: bucket.clone().with_priority(RequestPriority::Urgent),
            bucket: bucket.with_priority(RequestPriority::Critical),
            foreground: Handle::current(),
            runtimes,
            replication: OnceLock::new(),
            member_health: MemberHealth::default(),
            desired_destination: watch::Sender::default(),
            required_destinations: watch::Sender::default(),
            ledger: Mutex::new(Ledger::new(&config)),
            indexed_runs: Mutex::default(),
            indexer_wakeup: Notify::new(),
            durable_position: watch::Sender::new(0),
            last_cleanup: watch::Sender::new((0, Ok(()))),
            writer_wakeup: Notify::new(),
            merger_wakeup: Notify::new(),
            stopped: CancellationToken::new(),
            fenced: CancellationToken::new(),
            fence_reason: OnceLock::new(),
            store_check: StoreCheck::new(),
            batcher: Mutex::new(Some(Batcher::new(&config))),
            deferred_appends: Mutex::new(Some(Vec::new())),
            config,
        }
    }

    pub fn get_current_destination(&self) -> Destination {
        self.required_destinations.borrow().current.clone()
    }

    /// Runs an idempotent job on the background runtime, with the bucket of that runtime. The job is
    /// aborted if the returned future is dropped.
    pub async fn run_job<F>(&self, create_job: impl Fn(Bucket) -> F) -> Result<F::Output, LogClosed>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let background_job = self
            .runtimes
            .background
            .runtime
            .spawn(create_job(self.runtimes.background.bucket.clone()));
        let foreground_job = async {
            sleep(BACKGROUND_JOB_TIMEOUT).await;
            // A job that only waits for a throttling store would be no faster, and would double its requests.
            while !self.bucket.estimate_log_write_time(1).is_zero() {
                let probe = self
                    .runtimes
                    .background
                    .runtime
                    .spawn(async { sleep(BACKGROUND_JOB_TIMEOUT / 2).await });
                if !matches!(timeout(BACKGROUND_JOB_TIMEOUT, probe).await, Ok(Ok(()))) {
                    break;
                }
            }
            AbortOnDropHandle::new(tokio::spawn(create_job(self.pack_bucket.clone()))).await
        };
        let result = tokio::select! {
            biased;
            result = AbortOnDropHandle::new(background_job) => result,
            result = foreground_job => result,
        };
        result
            .map_err(|error| error.try_into_panic().map_or(LogClosed, |panic| resume_unwind(panic)))
    }

    /// Like [`Self::run_job`], for a pass over a snapshot of the ledger. That takes tens of
    /// milliseconds with 20,000 active databases, which would delay every commit.
    pub async fn analyze_snapshot<S: Send + Sync + 'static, T: Send + 'static>(
        &self,
        snapshot: &Arc<S>,
        analyze: impl Fn(&S) -> T + Clone + Send + 'static,
    ) -> Result<T, LogClosed> {
        self.run_job(|_| {
            let (snapshot, analyze) = (snapshot.clone(), analyze.clone());
            async move { analyze(&snapshot) }
        })
        .await
    }

    /// Drops a snapshot in a job, for the same reason.
    pub async fn drop_snapshot(&self, snapshot: impl Send + 'static) -> Result<(), LogClosed> {
        self.analyze_snapshot(&Arc::new(Mutex::new(Some(snapshot))), |slot| {
            let snapshot = slot.lock().take();
            drop(snapshot);
        })
        .await
    }

    /// Returns `None` if the log has stopped.
    pub fn update_batcher<T>(&self, update: impl FnOnce(&mut Batcher) -> T) -> Option<T> {
        let mut guard = self.batcher.lock();
        let batcher = guard.as_mut()?;
        self.add_deferred_appends(batcher);
        Some(update(batcher))
    }

    /// Does not wait for the batcher, because a preempted holder would stop the caller's reads too.
    /// The ticket fails if the log has stopped.
    pub fn append_entry(&self, append: Append) {
        let needs_wakeup = match self.batcher.try_lock() {
            Some(mut guard) => guard.as_mut().is_some_and(|batcher| {
                self.add_deferred_appends(batcher);
                append.add_to(batcher)
            }),
            None => self.deferred_appends.lock().as_mut().map(|it| it.push(append)).is_some(),
        };
        if needs_wakeup {
            self.writer_wakeup.notify_one();
        }
    }

    /// It wakes no task, because [`Self::append_entry`] wakes the writer for each deferred append.
    fn add_deferred_appends(&self, batcher: &mut Batcher) {
        let appends = self.deferred_appends.lock().as_mut().map(std::mem::take);
        appends.into_iter().flatten().for_each(|append| _ = append.add_to(batcher));
    }

    /// Refuses further appends. The first call returns the batcher; dropping it fails its tickets.
    pub fn stop(&self) -> Option<Batcher> {
        let batcher = self.batcher.lock().take();
        let _deferred_appends = self.deferred_appends.lock().take();
        self.stopped.cancel();
        batcher
    }

    /// Stops the log and reports it as fenced, unless it has already stopped.
    pub fn fence(&self, reason: &str) {
        if let Some(_batcher) = self.stop() {
            tracing::warn!(log_id = %self.log_id, reason, "the commit log is fenced");
            self.fence_reason.get_or_init(|| reason.to_owned());
            self.fenced.cancel();
        }
    }
}
