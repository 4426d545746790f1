//! Locates the log entries that an attach replays, and seals the logs that this server may seal.

use std::sync::Arc;

use futures::future::try_join_all;
use pagestore_commit_log::{EntryReader, LogError, LogPayload, LogState};
use pagestore_layer_store::Priority;
use pagestore_manifest::{LogStream, Manifest, Ownership};
use pagestore_types::{Commit, DatabaseId, LogId, ServerAddress, Timestamp};

use super::{
    attempt_error::{AttemptError, create_log_error},
    takeover::{Takeover, create_not_owner_error},
};
use crate::Result;

impl Takeover {
    /// Seals `log_id` if it belongs to an earlier process of this server. Whether the log of
    /// another server may be sealed is the controller's decision.
    async fn seal_earlier_log(
        &self,
        owner: &ServerAddress,
        log_id: LogId,
        priority: Priority,
    ) -> Result<(), LogError> {
        if self.is_this_server(owner) {
            // If it is this process that has been replaced, it must not fence its replacement.
            self.attachments.log.confirm_ownership().await?;
            self.get_recovery(priority).seal(log_id).await?;
        }
        Ok(())
    }

    /// Succeeds if `owner` can acknowledge no more commits of a database that is not attached here.
    pub async fn ensure_owner_stopped(
        &self,
        database_id: DatabaseId,
        owner: ServerAddress,
        log_id: LogId,
    ) -> Result<()> {
        let is_stopped = async {
            self.seal_earlier_log(&owner, log_id, Priority::Foreground).await?;
            let header = self.get_recovery(Priority::Foreground).get_header(log_id).await?;
            Ok(matches!(header.state, LogState::Sealed { .. }))
        };
        if log_id == self.attachments.log.get_id() || is_stopped.await.map_err(create_log_error)? {
            return Ok(());
        }
        Err(create_not_owner_error(database_id, Some(owner)))
    }

    /// Locates the entries that the layers of `manifest` lack, in each of its log streams.
    pub(super) async fn find_log_entries(
        &self,
        manifest: &Manifest,
        priority: Priority,
    ) -> Result<Vec<EntryReader>, AttemptError> {
        let Ownership::Owned { server, .. } = &manifest.owner.ownership else {
            return Ok(Vec::new());
        };
        let streams = manifest.owner.list_log_streams().into_iter();
        try_join_all(
            streams.map(|stream| self.find_stream_entries(manifest, server, stream, priority)),
        )
        .await
    }

    /// `server` is the owner in `manifest`.
    async fn find_stream_entries(
        &self,
        manifest: &Manifest,
        server: &ServerAddress,
        LogStream { generation, log_id }: LogStream,
        priority: Priority,
    ) -> Result<EntryReader, AttemptError> {
        let (&Manifest { database_id, flushed, .. }, log) = (manifest, &self.attachments.log);
        if log_id == log.get_id() {
            return Ok(log.find_own_entries(database_id, generation, flushed.lsn).await?);
        }
        let find_entries = async {
            self.seal_earlier_log(server, log_id, priority).await?;
            let recovery = self.get_recovery(priority);
            let find = || recovery.find_entries(log_id, database_id, generation, flushed.lsn);
            match find().await {
                // The controller has begun this seal. If damage prevents it, clients get that error.
                // After a failed release, a running owner inherits its own log.
                Err(LogError::NotSealed(_))
                    if !matches!(manifest.owner.ownership, Ownership::Owned { log_id: id, .. } if id == log_id)
                        || recovery.get_header(log_id).await?.state != LogState::Open =>
                {
                    recovery.seal(log_id).await?;
                    find().await
                }
                result => result,
            }
        };
        find_entries.await.map_err(|error| match error {
            LogError::NotSealed { .. } => {
                create_not_owner_error(database_id, Some(server.clone())).into()
            }
            _ => error.into(),
        })
    }

    /// Ends the last stream that has entries where a release has refused its commits, and returns whether
    /// one has. The manifest that lists the stream is then from an older copy of the store, or outdated.
    pub(super) async fn omit_refused_commits(
        &self,
        database_id: DatabaseId,
        streams: &[LogStream],
        readers: &mut [EntryReader],
        priority: Priority,
    ) -> Result<bool, AttemptError> {
        let last = streams.iter().zip(readers).rfind(|(_, reader)| reader.get_byte_count() > 0);
        let Some((stream, reader)) =
            last.filter(|(stream, _)| stream.log_id != self.attachments.log.get_id())
        else {
            return Ok(false);
        };
        let recovery = self.get_recovery(priority);
        let lsn = recovery.find_release_lsn(stream.log_id, database_id, stream.generation).await?;
        let end_lsn = lsn.filter(|&lsn| lsn < reader.get_max_lsn());
        Ok(end_lsn.map(|lsn| reader.end_at(lsn)).is_some())
    }

    /// Returns the durable commits above the layers of `manifest` that this server has as a follower.
    pub(super) fn list_followed_commits(
        &self,
        manifest: &Manifest,
    ) -> Vec<(Arc<Commit>, Timestamp)> {
        let followers = &self.attachments.followers;
        let entries = followers.list_confirmed_entries(manifest.database_id, manifest.flushed.lsn);
        Vec::from_iter(entries.into_iter().filter_map(|entry| match entry {
            LogPayload::Commit { commit, time } => Some((commit, time)),
            LogPayload::WriterEpoch(_) => None,
        }))
    }
}
