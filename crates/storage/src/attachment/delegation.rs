//! Forwards calls to the components of an attachment.

use std::time::Duration;

use bytes::Bytes;
use pagestore_types::{
    ChangeSet, Commit, CommitHeader, CommitInfo, DatabaseId, DatabaseLimits, DatabaseSettings,
    DatabaseStatus, Lsn, RecordBatch, ServerAddress, StreamId, StreamState, VersionQuery,
    WriterEpoch, WriterToken, WrittenPages,
};

use super::Attachment;
use crate::{
    Result,
    history::versions::ChangeQuery,
    ingest::{
        queue::{admission::PendingEpoch, commit_ticket::CommitTicket},
        writer::WriterCondition,
    },
    metadata::tokens::TokenValidity,
    revocation::TokenPermit,
};

impl Attachment {
    #[inline]
    pub async fn create_branch(
        &self,
        branch_id: DatabaseId,
        query: Option<VersionQuery>,
        server: ServerAddress,
    ) -> Result<()> {
        self.branches.create_branch(branch_id, query, server).await
    }

    #[inline]
    pub async fn list_written_pages(&self, first_page: u64, lsn: Lsn) -> Result<WrittenPages> {
        self.listings.list_written_pages(first_page, lsn).await
    }

    #[inline]
    pub async fn list_readable_pages(
        &self,
        first_page: u64,
        lsn: Lsn,
        hidden_lsn: Lsn,
    ) -> Result<WrittenPages> {
        self.listings.list_readable_pages(first_page, lsn, hidden_lsn).await
    }

    #[inline]
    pub async fn set_retention(&self, retention_s: Option<u64>) -> Result<()> {
        self.retention.set_retention(retention_s).await
    }

    #[inline]
    pub async fn set_retention_if(
        &self,
        retention_s: Option<u64>,
        check_condition: impl FnOnce(Option<u64>, u64) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        self.retention.set_retention_if(retention_s, check_condition).await
    }

    #[inline]
    pub async fn hold_version(
        &self,
        hold_id: u64,
        lsn: Lsn,
        duration: Duration,
        token: Option<TokenValidity>,
    ) -> Result<()> {
        self.retention.hold_version(hold_id, lsn, duration, token).await
    }

    #[inline]
    pub async fn hold_version_if(
        &self,
        hold_id: u64,
        lsn: Lsn,
        duration: Duration,
        token: Option<TokenValidity>,
        check_condition: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        self.retention.hold_version_if(hold_id, lsn, duration, token, check_condition).await
    }

    #[inline]
    pub async fn expire_versions(&self, lsn: Lsn) -> Result<()> {
        self.retention.expire_versions(lsn).await
    }

    #[inline]
    pub async fn get_status(&self) -> Result<DatabaseStatus> {
        self.versions.get_status().await
    }

    #[inline]
    pub async fn find_version(&self, query: VersionQuery) -> Result<CommitInfo> {
        self.versions.find_version(query).await
    }

    #[inline]
    pub async fn read_changes(&self, query: ChangeQuery) -> Result<ChangeSet> {
        self.versions.read_changes(query).await
    }

    #[inline]
    pub fn has_ingest_capacity(&self, byte_count: u64) -> bool {
        self.backpressure.has_ingest_capacity(byte_count)
    }

    #[inline]
    pub async fn wait_for_ingest_capacity(&self, byte_count: u64) {
        self.backpressure.wait_for_ingest_capacity(byte_count).await
    }

    #[inline]
    pub fn compute_ingest_delay(&self) -> Option<Duration> {
        self.backpressure.compute_ingest_delay()
    }

    #[inline]
    pub async fn wait_for_ingest_rate(&self) {
        self.backpressure.wait_for_ingest_rate().await
    }

    #[inline]
    pub async fn begin_stream(
        &self,
        id: StreamId,
        epoch: WriterEpoch,
        header: CommitHeader,
    ) -> Result<StreamState> {
        self.streams.begin_stream(id, epoch, header).await
    }

    #[inline]
    pub async fn begin_stream_with_digest(
        &self,
        id: StreamId,
        epoch: WriterEpoch,
        header: CommitHeader,
        hash: Option<u64>,
        has_stable_records: bool,
        token_generation: Option<u64>,
    ) -> Result<StreamState> {
        self.streams
            .begin_stream_with_digest(id, epoch, header, hash, has_stable_records, token_generation)
            .await
    }

    #[inline]
    pub async fn add_stream_part(
        &self,
        id: StreamId,
        index: u64,
        batch: RecordBatch,
    ) -> Result<StreamState> {
        self.streams.add_stream_part(id, index, batch).await
    }

    #[inline]
    pub async fn finish_stream(&self, id: StreamId, part_count: u64) -> Result<StreamState> {
        self.streams.finish_stream(id, part_count).await
    }

    #[inline]
    pub fn get_merge_queue_progress(&self, id: StreamId) -> Option<u64> {
        self.streams.get_merge_queue_progress(id)
    }

    #[inline]
    pub async fn flush(&self) -> Result<()> {
        self.flusher.flush().await
    }

    #[inline]
    pub async fn open_writer(&self, token: WriterToken) -> Result<(WriterEpoch, Lsn)> {
        self.writer.open_writer(token).await
    }

    #[inline]
    pub async fn open_writer_if(
        &self,
        token: WriterToken,
        condition: WriterCondition,
    ) -> Result<(WriterEpoch, Lsn)> {
        self.writer.open_writer_if(token, condition).await
    }

    #[inline]
    pub fn get_admitted_epoch(&self) -> WriterEpoch {
        self.writer.get_admitted_epoch()
    }

    #[inline]
    pub fn get_admitted_lsn(&self) -> Lsn {
        self.writer.get_admitted_lsn()
    }

    #[inline]
    pub fn find_writer_epoch(&self, token: WriterToken) -> Option<WriterEpoch> {
        self.writer.find_writer_epoch(token)
    }

    #[inline]
    pub async fn wait_for_admission(
        &self,
        lsn: Lsn,
        token: Option<WriterToken>,
    ) -> Result<Option<PendingEpoch>> {
        self.writer.wait_for_admission(lsn, token).await
    }

    #[inline]
    pub fn submit_commit(&self, epoch: WriterEpoch, commit: Commit) -> Result<CommitTicket> {
        self.writer.submit_commit(epoch, commit)
    }

    #[inline]
    pub async fn compact(&self) -> Result<()> {
        self.maintenance.compact().await
    }

    #[inline]
    pub async fn evict(&self) -> Result<()> {
        self.maintenance.evict().await
    }

    #[inline]
    pub fn get_limits(&self) -> DatabaseLimits {
        self.limits.get_limits()
    }

    #[inline]
    pub fn charge_reads(&self, page_count: usize) -> Result<()> {
        self.limits.charge_reads(page_count)
    }

    #[inline]
    pub fn get_settings(&self) -> DatabaseSettings {
        self.settings.get_settings()
    }

    #[inline]
    pub async fn change_settings(
        &self,
        change: impl FnOnce(&mut DatabaseSettings) + Send + 'static,
    ) -> Result<()> {
        self.settings.change_settings(change).await
    }

    #[inline]
    pub fn get_name_version(&self) -> u64 {
        self.settings.get_name_version()
    }

    #[inline]
    pub async fn raise_name_version(&self, name_version: u64) -> Result<()> {
        self.settings.raise_name_version(name_version).await
    }

    #[inline]
    pub fn acquire_token_permit(&self, token_generation: u64) -> Result<TokenPermit> {
        self.revocations.acquire_token_permit(token_generation)
    }

    #[inline]
    pub async fn raise_token_generation(&self, token_generation: u64) -> Result<()> {
        self.revocations.raise_token_generation(token_generation).await
    }

    #[inline]
    pub async fn finish_revocation(&self, token_generation: u64) -> Result<()> {
        self.revocations.finish_revocation(token_generation).await
    }

    #[inline]
    pub fn count_served_pages(&self, page_count: usize) {
        self.view.count_served_pages(page_count)
    }

    #[inline]
    pub fn is_readable(&self) -> bool {
        self.view.is_readable()
    }

    #[inline]
    pub fn get_durable_lsn(&self) -> Lsn {
        self.view.get_durable_lsn()
    }

    #[inline]
    pub fn try_read_page(&self, page: u64, lsn: Lsn) -> Result<Option<Bytes>> {
        self.view.try_read_page(page, lsn)
    }

    #[inline]
    pub async fn read_page(&self, page: u64, lsn: Lsn) -> Result<Bytes> {
        self.view.read_page(page, lsn).await
    }

    #[inline]
    pub async fn inspect_page(&self, page: u64, lsn: Lsn) -> Result<Bytes> {
        self.view.inspect_page(page, lsn).await
    }

    #[inline]
    pub async fn wait_for_lsn(
        &self,
        pages: &[u64],
        lsn: Lsn,
        not_modified_since: Option<Lsn>,
        max_wait: Duration,
    ) -> Result<Lsn> {
        self.view.wait_for_lsn(pages, lsn, not_modified_since, max_wait).await
    }
}
