//! The clients of one database. No call is cancelled, so the history has every submitted commit.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::join_all;
use pagestore_client::{
    ApiError, Database, DatabaseInfo, DatabaseStatus, DeletionMode, ErrorCode, Lsn, ReadOptions,
    Writer,
};
use pagestore_protocol::{self as protocol, ReadRequest, Response};
use pagestore_types::ReadTarget;
use rand::{random_bool, random_range};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Load, RECOVERY_TIMEOUT, choose_item};
use crate::{
    CommitSpecification,
    history::{Call, CallMode, Event, Reply, Request},
};

const MAX_PAGE_COUNT: u64 = 48;
const LSN_TIMEOUT: Duration = Duration::from_millis(100);
/// A large commit has this many bytes of page images, so that it travels in parts.
const LARGE_COMMIT_BYTES: usize = 1 << 20;

pub(super) struct Session<'a> {
    load: &'a Load,
    database: Database,
    end_signal: CancellationToken,
}

impl<'a> Session<'a> {
    pub fn start(load: &'a Load, info: DatabaseInfo, creation_start_us: u64) -> Self {
        let request = Request::Create { page_size: info.page_size.as_usize() };
        let database = load.client.open_database_from_info(info);
        let session = Self { load, database, end_signal: CancellationToken::new() };
        session.record_result(creation_start_us, CallMode::Routed, request, Ok(Reply::Done));
        session
    }

    /// Runs all clients until `operation` has ended and their last calls have returned.
    pub async fn run_clients_during(
        &self,
        operation: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let operation = async {
            let result = operation.await;
            self.end_signal.cancel();
            result
        };
        tokio::join!(
            operation,
            self.run_writer(),
            self.repeat_action(3000, || self.write_in_new_epoch()),
            self.repeat_action(40, || self.read_random_page()),
            self.repeat_action(300, || self.get_status(CallMode::Routed)),
            self.repeat_action(80, || self.probe_random_server()),
            self.repeat_action(1500, || self.move_database()),
            self.repeat_action(2000, || self.run_maintenance()),
        )
        .0
    }

    /// Reads every page at the durable LSN and at a past one.
    pub async fn verify_content(&self) {
        let Ok(Reply::Status { durable_lsn, .. }) = self.get_status(CallMode::Final).await else {
            return;
        };
        let reads = (0..MAX_PAGE_COUNT).flat_map(|page| {
            [durable_lsn, random_range(0..=durable_lsn)]
                .map(|lsn| self.read_page(CallMode::Final, page, lsn, ReadOptions::default()))
        });
        join_all(reads).await;
    }

    /// Half of the databases get the default, recoverable deletion before their purge.
    pub async fn delete_database(&self) -> Result<()> {
        if random_bool(0.5) {
            self.delete_with_mode(DeletionMode::Recoverable).await?;
        }
        self.delete_with_mode(DeletionMode::Purge).await
    }

    async fn delete_with_mode(&self, mode: DeletionMode) -> Result<()> {
        let (start_time, database_id) = (Instant::now(), self.database.get_id());
        loop {
            let deletion = self.load.client.delete_database_with_mode(database_id, mode);
            match self.record_operation(Request::Delete, deletion).await {
                Err(error) if error.code == ErrorCode::DatabaseNotFound => break,
                Err(_) if start_time.elapsed() < RECOVERY_TIMEOUT => sleep(LSN_TIMEOUT).await,
                Err(error) => return Err(error).context(format!("cannot delete {database_id}")),
                Ok(_) => break,
            }
        }
        // The other clients continue briefly, so that the history has calls after the deletion.
        sleep(LSN_TIMEOUT).await;
        Ok(())
    }

    /// Sleeps for up to `max_delay_ms`. Returns false if the session has ended.
    async fn wait_for_next_turn(&self, max_delay_ms: u64) -> bool {
        let delay = Duration::from_millis(random_range(0..=max_delay_ms));
        self.end_signal.run_until_cancelled(sleep(delay)).await.is_some()
    }

    async fn repeat_action<F: Future>(&self, max_delay_ms: u64, action: impl Fn() -> F) {
        while self.wait_for_next_turn(max_delay_ms).await {
            action().await;
        }
    }

    async fn run_writer(&self) {
        while self.wait_for_next_turn(50).await {
            let Some(writer) = self.open_writer().await else { continue };
            while self.write_commits(&writer).await && self.wait_for_next_turn(150).await {}
        }
    }

    /// A second writer, which fences the first and is fenced by it.
    async fn write_in_new_epoch(&self) {
        if let Some(writer) = self.open_writer().await {
            while self.write_commits(&writer).await && random_bool(0.7) {}
        }
    }

    async fn open_writer(&self) -> Option<Writer> {
        let start_us = self.load.recorder.get_time_us();
        let result = self.database.open_writer().await;
        let reply = result.as_ref().map_err(Clone::clone).map(|writer| Reply::WriterOpened {
            epoch: writer.get_epoch().0,
            durable_lsn: writer.get_durable_lsn().0,
        });
        self.record_result(start_us, CallMode::Routed, Request::OpenWriter, reply);
        result.ok()
    }

    /// Pipelines a few commits. Returns whether all were acknowledged.
    async fn write_commits(&self, writer: &Writer) -> bool {
        let page_size = self.database.get_page_size().as_usize();
        let acknowledgements = (0..random_range(1..=4)).map(|_| {
            let commit = generate_commit(writer.get_submitted_lsn().0, page_size);
            let start_us = self.load.recorder.get_time_us();
            let submission = writer.submit_commit(commit.to_commit(page_size));
            async move {
                // A refused submission has sent nothing, and the next commit takes its position.
                let Ok(acknowledgement) = submission else { return false };
                let result =
                    acknowledgement.await.map(|lsn| Reply::Committed { durable_lsn: lsn.0 });
                let is_acknowledged = result.is_ok();
                let request = Request::Commit { epoch: writer.get_epoch().0, commit };
                self.record_result(start_us, CallMode::Routed, request, result);
                is_acknowledged
            }
        });
        !join_all(acknowledgements).await.contains(&false)
    }

    /// Returns a page and the latest LSN, a past one, or one that may not be durable yet.
    fn choose_version(&self) -> (u64, u64) {
        let known_lsn = self.database.get_known_durable_lsn().0;
        let lsn = match random_range(0..10) {
            0 => known_lsn + random_range(1..10),
            1..5 => random_range(0..=known_lsn),
            _ => known_lsn,
        };
        (random_range(0..=MAX_PAGE_COUNT), lsn)
    }

    async fn read_random_page(&self) {
        let (page, lsn) = self.choose_version();
        let options = ReadOptions { lsn_timeout: Some(LSN_TIMEOUT), ..ReadOptions::default() };
        self.read_page(CallMode::Routed, page, lsn, options).await;
    }

    async fn read_page(&self, mode: CallMode, page: u64, lsn: u64, options: ReadOptions) {
        let read = async {
            let pages = self.database.read_pages_with_options(&[page], Lsn(lsn), options).await?;
            Ok(Reply::from_page(&pages.content))
        };
        let _ = self.record_call(mode, Request::Read { page, lsn }, read).await;
    }

    async fn get_status(&self, mode: CallMode) -> Result<Reply, ApiError> {
        let call = async { self.database.get_status().await.map(convert_status) };
        self.record_call(mode, Request::GetStatus, call).await
    }

    async fn probe_random_server(&self) {
        let (probe, database_id) = (choose_item(&self.load.probes), self.database.get_id());
        let (request, message) = if random_bool(0.5) {
            (Request::GetStatus, protocol::Request::GetStatus { database_id })
        } else {
            let (page, lsn) = self.choose_version();
            let read = ReadRequest {
                database_id,
                lsn: Lsn(lsn),
                not_modified_since: None,
                timeout_ms: LSN_TIMEOUT.as_millis() as u32,
                deadline_ms: None,
                pages: vec![page].into(),
                target: *choose_item(&[
                    ReadTarget::Owner,
                    ReadTarget::AnyReplica(Default::default()),
                ]),
            };
            (Request::Read { page, lsn }, protocol::Request::ReadPages(read))
        };
        let call = async {
            match probe.send_request(message).await? {
                Response::Pages(pages) => Ok(Reply::from_page(&pages.content)),
                response => response.decode_json().map(convert_status),
            }
        };
        let _ = self.record_call(CallMode::Direct(probe.server_id.clone()), request, call).await;
    }

    async fn move_database(&self) {
        let server = &choose_item(&self.load.probes).server_id;
        if *server != self.database.get_server().id {
            let operation = self.load.client.move_database(self.database.get_id(), server.clone());
            let _ =
                self.record_operation(Request::Move { server: server.clone() }, operation).await;
        }
    }

    async fn run_maintenance(&self) {
        let _ = match random_range(0..3) {
            0 => self.record_operation(Request::Flush, self.database.flush()).await,
            1 => self.record_operation(Request::Compact, self.database.compact()).await,
            _ => self.record_operation(Request::Evict, self.database.evict()).await,
        };
    }

    async fn record_operation<T>(
        &self,
        request: Request,
        operation: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<Reply, ApiError> {
        let call = async { operation.await.map(|_| Reply::Done) };
        self.record_call(CallMode::Routed, request, call).await
    }

    async fn record_call(
        &self,
        mode: CallMode,
        request: Request,
        call: impl Future<Output = Result<Reply, ApiError>>,
    ) -> Result<Reply, ApiError> {
        let start_us = self.load.recorder.get_time_us();
        let result = call.await;
        self.record_result(start_us, mode, request, result.clone());
        result
    }

    fn record_result(
        &self,
        start_us: u64,
        mode: CallMode,
        request: Request,
        result: Result<Reply, ApiError>,
    ) {
        let (recorder, database_id) = (&self.load.recorder, self.database.get_id());
        let interval = recorder.end_interval(start_us);
        recorder.record_event(&Event::Call(Call { interval, database_id, mode, request, result }));
    }
}

fn convert_status(status: DatabaseStatus) -> Reply {
    Reply::Status { durable_lsn: status.durable_lsn.0, page_count: status.page_count }
}

fn generate_commit(previous_lsn: u64, page_size: usize) -> CommitSpecification {
    // One record in eight is a page image.
    let large_record_count = (8 * LARGE_COMMIT_BYTES / page_size).min(2048);
    CommitSpecification {
        previous_lsn,
        lsn: previous_lsn + random_range(1..=3),
        page_count: if random_bool(0.01) {
            random_range(1..MAX_PAGE_COUNT)
        } else {
            MAX_PAGE_COUNT
        },
        record_count: if random_bool(0.002) { large_record_count } else { random_range(0..16) },
        seed: rand::random(),
    }
}
