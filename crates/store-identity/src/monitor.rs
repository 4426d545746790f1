//! The work of a confirmed process: it renews its sentinels and files, confirms others and obeys vetoes.

use std::{mem::replace, sync::atomic::Ordering::SeqCst, time::Duration};

use futures::future::join_all;
use pagestore_bucket::BucketError;
use pagestore_commit_log::CommitLog;
use pagestore_types::{ClusterId, LogId, Timestamp, envelope::StoredFormat};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::{
    identity::{StoreIdentity, Witness},
    record::{ListedWitness, Veto, WitnessRecord},
    sentinel::SentinelSweeper,
    sentinel_file::SentinelFile,
    statement::Responder,
    store_check::CheckedStore,
    token_salt::Acceptances,
};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A node whose heartbeats are accepted reads the record only to learn its lineage.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(60);

impl StoreIdentity {
    /// Returns when a node vetoes the store. The process must then stop serving, and start again. `log` is
    /// the commit log of a page server.
    pub async fn monitor_store(&self, log: Option<&CommitLog>) {
        let maintain_store = |(index, store)| async move {
            let renewal_signal = Notify::new();
            let write_files = async {
                loop {
                    renewal_signal.notified().await;
                    self.write_file(index, log).await;
                }
            };
            tokio::join!(biased; self.run_renewals(store, &renewal_signal), write_files);
        };
        let maintenance = join_all(self.stores.iter().enumerate().map(maintain_store));
        tokio::select! {
            biased;
            veto = self.wait_for_veto() => tracing::error!(%veto, "the object store is no longer confirmed"),
            _ = maintenance => {}
        }
    }

    /// Writes the sentinel files now, as at the start and the end of a process. It waits at most `max_wait`.
    pub async fn write_files(&self, log: Option<&CommitLog>, max_wait: Duration) {
        let writes = (0..self.stores.len()).map(|index| self.write_file(index, log));
        _ = timeout(max_wait, join_all(writes)).await;
    }

    /// Lets the next files veto every copy of a third-party store from before this call, as at the end of a
    /// process. It waits at most `max_wait`.
    pub async fn renew_sentinels(&self, max_wait: Duration) {
        let stores = self.stores.iter().filter(|it| it.bucket.get_store_state().needs_check());
        let renewals = stores.map(|store| store.renew_sentinel(self.get_cluster_id()));
        _ = timeout(max_wait, join_all(Vec::from_iter(renewals))).await;
    }

    async fn write_file(&self, index: usize, log: Option<&CommitLog>) {
        let Some(witness) = &self.witness else { return };
        let (store, writer) = (&self.stores[index], &witness.writers[index]);
        let mut write_time = writer.last_write_time.clone().lock_owned().await;
        *write_time = self.environment.get_wall_time().0.max(*write_time + 1);
        let file = SentinelFile {
            cluster_id: self.get_cluster_id(),
            position: *store.sentinels.settled_position.lock(),
            write_sequence: store.bucket.get_store_state().get_write_sequence(),
            write_time: *write_time,
            location_checksum: witness.location_checksum,
            lineage: *self.lineage.lock(),
            catalog_version: self.catalog_version.load(SeqCst),
            log_id: log.map_or(LogId(0), CommitLog::get_id),
            log_position: log.map_or(0, CommitLog::get_stored_position),
        };
        let time = Timestamp(file.write_time);
        *writer.pending_write.lock() = Some((Instant::now(), time));
        let result =
            witness.files.write_file(index, file.encode(), &writer.thread, write_time).await;
        *writer.pending_write.lock() = None;
        *writer.stored_time.lock() = result.is_ok().then_some(time);
        let mut failure_time = writer.failure_time.lock();
        if let (None, Err(error)) = (*failure_time, &result) {
            tracing::warn!(files = ?witness.files, %error, "cannot write the sentinel file");
        }
        *failure_time = result.err().map(|_| failure_time.unwrap_or(time));
    }

    /// Lists a fault of the files without waiting for a controller.
    async fn record_file_fault(&self) {
        let Some(Witness { id, .. }) = &self.witness else { return };
        let file_time @ Some(_) = self.find_unreached_file_time() else { return };
        let edit = |record: &mut WitnessRecord| match record
            .witnesses
            .iter_mut()
            .find(|it| it.id == *id)
        {
            Some(listed) => listed.file_time = listed.file_time.max(file_time),
            None => {
                record.witnesses.push(ListedWitness { id: id.clone(), file_time, process: None })
            }
        };
        // After a failure, the next poll repeats it.
        _ = WitnessRecord::update(&self.bucket, &self.environment, edit).await;
    }

    /// Replaces the sentinel in a third-party store once a second, and vetoes a copy that lacks it.
    async fn run_renewals(&self, store: &CheckedStore, renewal_signal: &Notify) {
        let (cluster_id, mut sweeper) = (self.get_cluster_id(), SentinelSweeper::default());
        loop {
            sleep(RENEWAL_INTERVAL).await;
            if !store.bucket.get_store_state().needs_check() {
                renewal_signal.notify_one();
                continue;
            }
            let result = store.renew_sentinel(cluster_id).await;
            renewal_signal.notify_one();
            if result.is_ok() {
                sweeper.count_renewal(store).await;
            } else if let Some(key) = store.find_missing_sentinel(cluster_id).await {
                let (node, reason) = (self.get_witness_id(), format!("it lacks {key:?}"));
                let veto = Veto { node, reason, lineage: *self.lineage.lock(), file_time: None };
                let bucket = self.bucket.create_handle(None);
                _ = WitnessRecord::update(&bucket, &self.environment, |it| it.add_veto(&veto))
                    .await;
            }
            store.retry_sentinel_read().await;
        }
    }

    fn get_cluster_id(&self) -> ClusterId {
        self.bucket.get_cluster_id().expect("the store is confirmed")
    }

    /// Follows later acceptances, and the vetoes that nodes report after an acceptance.
    async fn update_salts(&self, record: &WitnessRecord) -> Result<(), BucketError> {
        let Some(authenticator) = self.authenticator.lock().clone() else { return Ok(()) };
        let (known_salts, lineage) = (authenticator.list_salts(), *self.lineage.lock());
        if known_salts.len() > 1 || lineage.is_superseded_by(&record.lineage) {
            let mut salts = Acceptances::read(&self.bucket, &record.lineage).await?.list_salts();
            // Other running nodes may not know a new salt yet, so the known one keeps signing.
            salts.sort_by_key(|salt| *salt != known_salts[0]);
            authenticator.set_salts(&salts);
        }
        Ok(())
    }

    /// A vetoed controller accepts no heartbeat, so only nodes without one need to poll.
    async fn wait_for_veto(&self) -> Veto {
        let (mut responder, mut poll_time) = (Responder::default(), Instant::now());
        let mut had_controller = true;
        loop {
            let heartbeat_count = self.accepted_heartbeat_count.load(SeqCst);
            sleep(POLL_INTERVAL).await;
            let has_controller = self.accepted_heartbeat_count.load(SeqCst) != heartbeat_count;
            self.record_file_fault().await;
            // An operator may have accepted the store just before the first heartbeat.
            if replace(&mut had_controller, has_controller)
                && has_controller
                && poll_time.elapsed() < IDLE_POLL_INTERVAL
            {
                continue;
            }
            poll_time = Instant::now();
            let Ok(record) = WitnessRecord::read(&self.bucket).await else { continue };
            if let Some(veto) = record.get_binding_veto() {
                return veto.clone();
            }
            if self.update_salts(&record).await.is_err() {
                continue;
            }
            if record.lineage.get_run_id().is_some() {
                *self.lineage.lock() = record.lineage;
            }
            if !has_controller {
                _ = responder.answer_waiters(&self.bucket).await;
            }
        }
    }
}
