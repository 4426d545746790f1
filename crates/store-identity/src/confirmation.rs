//! A starting process's wait for the proof that its stores are current.
//!
//! The proof is any of these, unless the witness record has a binding veto:
//! - A running, confirmed node finds an object of this process in its own stores. It shows that in a
//!   handshake, which is fast, or with an answer in the store, which needs no address.
//! - This process starts a run, because the witnesses confirm the store or an operator has vouched for it.
//! - The previous image of this process was confirmed, and the stores have its sentinels.
//!
//! Until then the process writes only its statements and the witness record, and keeps its sentinel files.
//! Its requests are not bound to the stores, so it follows if an operator puts the right ones back.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use futures::{
    future::{join_all, pending, try_join_all},
    try_join,
};
use pagestore_bucket::{Bucket, BucketError, RequestKind};
use pagestore_commit_log::LogRecovery;
use pagestore_platform::Backoff;
use pagestore_protocol::{Authenticator, Connection};
use pagestore_types::{ApiError, ClusterId, ErrorCode, ProcessId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    cluster::{has_cluster_data, rejoin_cluster},
    error::{ConfirmationError, Result, VerificationError},
    identity::StoreIdentity,
    quorum::check_quorum,
    record::{Veto, WitnessId, WitnessRecord},
    statement::{Waiter, put_in_all_stores},
    store_check::CheckedStore,
    token_salt::{Acceptances, accept_losses, record_overruled_veto},
    verdict::{Testimony, Verdict, VerdictSummary},
};

/// An ordinary start is confirmed sooner, and reports nothing.
const REPORT_DELAY: Duration = Duration::from_secs(2);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A controller reads the salts every second.
const SALT_PROPAGATION_DELAY: Duration = Duration::from_secs(2);
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(1);
/// How many of the page servers in the witness record a node asks.
const MAX_LISTED_PEER_COUNT: usize = 3;

/// The state of one call of [`StoreIdentity::confirm_store`].
struct Confirmation<'a> {
    identity: &'a StoreIdentity,
    cluster_id: ClusterId,
    authenticator: &'a Authenticator,
    /// An unbound handle.
    bucket: Bucket,
    testimony: Option<Testimony>,
    start_time: Instant,
    is_confirmed_by_peer: AtomicBool,
    peer_refusal: Mutex<Option<String>>,
    /// Those of the stores that were last bound.
    salts: Mutex<Vec<String>>,
}

impl StoreIdentity {
    /// Waits until the stores of `cluster_id` are confirmed, and binds the bucket to them. `peers` yields the
    /// addresses of controllers or page servers that may be running. Fails only if this release is too old,
    /// or if a store rejects a write and this process has not restarted itself.
    pub async fn confirm_store(
        &self,
        cluster_id: ClusterId,
        authenticator: &Authenticator,
        peers: impl Future<Output = Vec<String>> + Clone,
    ) -> Result<()> {
        let mut confirmation = Confirmation {
            identity: self,
            cluster_id,
            authenticator,
            bucket: self.bucket.create_handle(None),
            testimony: None,
            start_time: Instant::now(),
            is_confirmed_by_peer: false.into(),
            peer_refusal: Mutex::default(),
            salts: Mutex::default(),
        };
        authenticator.await_salts("the node is starting");
        let mut backoff = self.create_backoff();
        let mut is_inherited = self.is_trusted || self.bucket.get_cluster_id().is_some();
        while is_inherited {
            match confirmation.bind_stores().await {
                Ok(record) if record.get_binding_veto().is_some() => is_inherited = false,
                Ok(record) => return self.finish_confirmation(&confirmation, &record),
                Err(error) => {
                    confirmation.handle_failure(error)?;
                    backoff.sleep().await;
                }
            }
        }
        confirmation.testimony = self.read_testimony(cluster_id).await;
        loop {
            self.stores.iter().for_each(CheckedStore::forget_history);
            let waiter_id = ProcessId(self.environment.generate_u64());
            let mut waiter =
                Waiter::new(waiter_id, confirmation.bucket.clone(), self.get_witness_id());
            let result = confirmation.wait_on_same_stores(&mut waiter, peers.clone()).await;
            *self.own_run_id.lock() = None;
            *self.verdict_summary.lock() = VerdictSummary::default();
            // Running nodes delete what this leaves behind.
            _ = timeout(CLEANUP_TIMEOUT, waiter.delete_objects()).await;
            match result {
                Ok(record) => return self.finish_confirmation(&confirmation, &record),
                Err(error) => confirmation.handle_failure(error)?,
            }
            if let Err(error @ VerificationError::UnsupportedLevel { .. }) =
                rejoin_cluster(&confirmation.bucket, &self.environment, cluster_id).await
            {
                return Err(error);
            }
            backoff.sleep().await;
        }
    }

    /// Confirms a store that has no data yet, unless a node vetoes it. Returns false for a store with data,
    /// which may be an incomplete copy.
    pub async fn confirm_new_store(&self) -> Result<bool, ApiError> {
        if has_cluster_data(&self.bucket.create_handle(None)).await? {
            return Ok(false);
        }
        self.start_run(|record| record.veto.is_none()).await?;
        Ok(true)
    }

    /// Confirms the store on an operator's word, whatever it lacks.
    pub async fn accept_store(&self) -> Result<(), ApiError> {
        let (bucket, run_id) = (self.bucket.create_handle(None), self.get_own_run_id());
        accept_losses(&bucket, &self.environment, |record| record.lineage.start_run(run_id))
            .await?;
        self.poll_signal.notify_one();
        Ok(())
    }

    fn get_own_run_id(&self) -> u64 {
        *self.own_run_id.lock().get_or_insert_with(|| self.environment.generate_u64())
    }

    /// Starts a run if `is_allowed` returns true. The next poll finds it, also if the response is lost.
    async fn start_run(
        &self,
        is_allowed: impl Fn(&WitnessRecord) -> bool,
    ) -> Result<(), BucketError> {
        let run_id = self.get_own_run_id();
        let edit = |record: &mut WitnessRecord| {
            if is_allowed(record) {
                record.lineage.start_run(run_id);
            }
        };
        WitnessRecord::update(&self.bucket.create_handle(None), &self.environment, edit).await?;
        self.poll_signal.notify_one();
        Ok(())
    }

    /// A node refuses the data directory of another cluster itself, so such a file counts as none.
    async fn read_testimony(&self, cluster_id: ClusterId) -> Option<Testimony> {
        let witness = self.witness.as_ref()?;
        let mut files = Vec::new();
        for (index, writer) in witness.writers.iter().enumerate() {
            let file = witness.files.read_file(index).filter(|file| file.cluster_id == cluster_id);
            *writer.last_write_time.lock().await = file.as_ref().map_or(0, |file| file.write_time);
            files.push(file);
        }
        Some(Testimony {
            id: witness.id.clone(),
            location_checksum: witness.location_checksum,
            files,
        })
    }

    fn finish_confirmation(
        &self,
        confirmation: &Confirmation,
        record: &WitnessRecord,
    ) -> Result<()> {
        let &Confirmation { cluster_id, authenticator, ref salts, .. } = confirmation;
        authenticator.set_salts(&salts.lock());
        *self.authenticator.lock() = Some(authenticator.without_store_binding());
        *self.lineage.lock() = record.lineage;
        self.bucket.bind_to_cluster(cluster_id);
        if self.wait_reason.send_replace(None).is_some() {
            tracing::info!("the object store is confirmed");
        }
        Ok(())
    }

    fn create_backoff(&self) -> Backoff {
        Backoff::new(&self.environment, MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
    }
}

impl Confirmation<'_> {
    /// Returns the record once the stores are confirmed and bound. Fails if they may have been exchanged.
    async fn wait_on_same_stores(
        &self,
        waiter: &mut Waiter,
        peers: impl Future<Output = Vec<String>>,
    ) -> Result<WitnessRecord, ConfirmationError> {
        self.is_confirmed_by_peer.store(false, SeqCst);
        let (mut record, mut verdict) = self.publish_verdict(waiter).await?;
        let ask_peers = self.ask_peers(waiter.id, waiter.get_marker_key(), record.clone(), peers);
        let poll_store = async {
            let mut backoff = self.identity.create_backoff();
            while let Some(reason) = self.find_obstacle(waiter, &record, verdict).await? {
                if record.veto.is_some() || waiter.observation_start_time.elapsed() >= REPORT_DELAY
                {
                    self.report_wait(reason);
                }
                tokio::select! {
                    biased;
                    () = self.identity.poll_signal.notified() => {}
                    () = backoff.sleep() => {}
                }
                if self.is_accepted_by_peer(&record, verdict) {
                    break;
                }
                let previous_lineage = record.lineage;
                (record, verdict) = self.publish_verdict(waiter).await?;
                if record.lineage != previous_lineage {
                    // The node that has started a run confirms the others, so that each does not start one.
                    waiter.forget_statements();
                }
            }
            Ok::<_, ConfirmationError>(())
        };
        tokio::select! {
            biased;
            result = poll_store => result?,
            result = ask_peers => result?,
        }
        let current = self.bind_stores().await?;
        waiter.list_own_stores(&self.bucket.create_handle(Some(self.cluster_id))).await?;
        match current.get_binding_veto() {
            Some(veto) => Err(ConfirmationError::Unconfirmed(veto.to_string())),
            None => Ok(current),
        }
    }

    /// Judges the stores, stores or withdraws this node's veto, and exchanges statements.
    async fn publish_verdict(
        &self,
        waiter: &mut Waiter,
    ) -> Result<(WitnessRecord, Verdict), ConfirmationError> {
        let (bucket, environment) = (&self.bucket, &self.identity.environment);
        let (marker_result, record) = futures::join!(
            rejoin_cluster(bucket, environment, self.cluster_id),
            WitnessRecord::read(bucket)
        );
        let (_, mut record) = (marker_result?, record?);
        let (verdict, veto) = match &self.testimony {
            Some(testimony) => testimony.judge_stores(bucket, &record).await?,
            None => (Verdict::NoFile, None),
        };
        // The missing writes have arrived, as when a copy is completed.
        let is_satisfied = matches!(verdict, Verdict::Confirms | Verdict::OtherLocation);
        let edit = |record: &mut WitnessRecord| match &veto {
            Some(veto) => record.add_veto(veto),
            None => _ = record.veto.take_if(|it| is_satisfied && self.is_own_veto(it)),
        };
        if veto.is_some()
            || (is_satisfied && record.veto.as_ref().is_some_and(|it| self.is_own_veto(it)))
        {
            record = WitnessRecord::update(bucket, environment, edit).await?;
        }
        if let Some(veto) = veto.filter(|veto| veto.lineage.is_superseded_by(&record.lineage))
            && record_overruled_veto(bucket, environment, &veto.lineage, &record.lineage).await?
        {
            tracing::warn!(%veto, "the tokens from before the acceptance of the store are revoked");
            sleep(SALT_PROPAGATION_DELAY).await;
        }
        waiter.exchange_statements(verdict).await?;
        *self.identity.verdict_summary.lock() = waiter.summarize_verdicts(&record);
        Ok((record, verdict))
    }

    /// Returns whether `veto` rests on the sentinel files of this process, or on earlier ones of its node.
    fn is_own_veto(&self, veto: &Veto) -> bool {
        self.testimony.as_ref().is_some_and(|Testimony { id, files, .. }| {
            veto.node.as_ref() == Some(id)
                && files
                    .iter()
                    .flatten()
                    .any(|file| veto.file_time.is_some_and(|time| time.0 <= file.write_time))
        })
    }

    /// Returns why the stores are not confirmed yet. It starts a run if the witnesses confirm them.
    async fn find_obstacle(
        &self,
        waiter: &Waiter,
        record: &WitnessRecord,
        verdict: Verdict,
    ) -> Result<Option<String>, ConfirmationError> {
        let is_own_run = self
            .identity
            .own_run_id
            .lock()
            .is_some_and(|id| record.lineage.get_run_id() == Some(id));
        if self.is_accepted_by_peer(record, verdict)
            || (record.get_binding_veto().is_none() && (waiter.is_answered || is_own_run))
        {
            return Ok(None);
        }
        if let Some(veto) = &record.veto {
            return Ok(Some(format!(
                "{veto}. Put the current store back or, to continue without the missing writes, run \
                 `pagestore cluster accept-store`. If objects are lost, run `pagestore cluster recover` first"
            )));
        }
        let logs = LogRecovery::new(self.bucket.clone(), self.identity.environment.clone());
        let is_page_server = matches!(self.identity.get_witness_id(), Some(WitnessId::Server(_)));
        let logs = (!is_page_server).then_some((&self.bucket, &logs));
        let Err(causes) = check_quorum(record, |id| waiter.find_verdict(id), logs).await else {
            self.identity.start_run(|current| current == record).await?;
            return Ok(Some("the witnesses are confirming the object store".to_owned()));
        };
        let refusal = self.peer_refusal.lock().as_ref().map(|text| format!("; {text}"));
        Ok(Some(format!(
            "the object store may be a copy, because no running node confirms it and {causes}{}. Start the \
             nodes that ran last or, if this store is the right one, run `pagestore cluster accept-store`",
            refusal.unwrap_or_default()
        )))
    }

    /// The confirmation of a peer overrules no veto.
    fn is_accepted_by_peer(&self, record: &WitnessRecord, verdict: Verdict) -> bool {
        self.is_confirmed_by_peer.load(SeqCst)
            && record.veto.is_none()
            && verdict != Verdict::Vetoes
    }

    /// Presents `waiter_id` to other nodes until one finds its marker. Returns only on failure.
    async fn ask_peers(
        &self,
        waiter_id: ProcessId,
        marker_key: String,
        record: WitnessRecord,
        peers: impl Future<Output = Vec<String>>,
    ) -> Result<(), ConfirmationError> {
        put_in_all_stores(&self.bucket, &marker_key).await?;
        let own_id = self.identity.get_witness_id();
        let others = record.witnesses.into_iter().filter(|it| Some(&it.id) != own_id.as_ref());
        let mut listed_peers = Vec::from_iter(others.filter_map(|it| Some(it.process?.0)));
        listed_peers.sort_by_cached_key(|_| self.identity.environment.generate_u64());
        listed_peers.truncate(MAX_LISTED_PEER_COUNT);
        let ask_all = |addresses: Vec<String>| {
            join_all(addresses.into_iter().map(|address| self.ask_peer(address, waiter_id)))
        };
        futures::join!(async { ask_all(peers.await).await }, ask_all(listed_peers));
        pending().await
    }

    async fn ask_peer(&self, address: String, waiter_id: ProcessId) {
        let (environment, mut backoff) =
            (&self.identity.environment, self.identity.create_backoff());
        loop {
            let token = self.authenticator.get_admin_token().get_secret();
            match Connection::connect_with_process_id(
                environment,
                &address,
                &token,
                Some(waiter_id),
            )
            .await
            {
                // An unconfirmed page server presents no id, and has verified none.
                Ok(connection) if connection.get_peer_id().is_some() => break,
                Err(error) if error.code == ErrorCode::PermissionDenied => {
                    let refusal =
                        format!("this node and the one at {address} use different object stores");
                    self.peer_refusal.lock().get_or_insert(refusal);
                }
                _ => {}
            }
            backoff.sleep().await;
        }
        self.is_confirmed_by_peer.store(true, SeqCst);
        self.identity.poll_signal.notify_one();
    }

    /// Starts the continuous check of the stores, and reads the record under it.
    async fn bind_stores(&self) -> Result<WitnessRecord, ConfirmationError> {
        let StoreIdentity { stores, environment, .. } = self.identity;
        try_join_all(stores.iter().map(|store| store.create_sentinel(self.cluster_id))).await?;
        let bucket = &self.bucket.create_handle(Some(self.cluster_id));
        let rejoin = async {
            Ok::<_, ConfirmationError>(rejoin_cluster(bucket, environment, self.cluster_id).await?)
        };
        let (_, record) = try_join!(rejoin, async { Ok(WitnessRecord::read(bucket).await?) })?;
        // A salt is stored before its acceptance, so it is read after the record.
        let acceptances = Acceptances::read(bucket, &record.lineage).await?;
        *self.salts.lock() = acceptances.list_salts();
        Ok(record)
    }

    /// Returns `error` if it is a rejected write of a first start. Otherwise reports it as the wait reason.
    fn handle_failure(&self, error: ConfirmationError) -> Result<(), BucketError> {
        // Before the confirmation, only `import_evidence` binds the bucket.
        let is_restart = self.identity.bucket.get_cluster_id().is_some();
        match error {
            ConfirmationError::Bucket(
                error @ BucketError::Rejected {
                    kind: RequestKind::Put | RequestKind::Delete, ..
                },
            ) if !is_restart => return Err(error),
            error => self.report_wait(error.to_string()),
        }
        Ok(())
    }

    fn report_wait(&self, reason: String) {
        let wait_reason = &self.identity.wait_reason;
        if self.start_time.elapsed() >= REPORT_DELAY
            && wait_reason.borrow().as_ref() != Some(&reason)
        {
            tracing::warn!(reason, "waiting for a confirmation of the object store");
            self.authenticator.await_salts(&reason);
            wait_reason.send_replace(Some(reason));
        }
    }
}
