//! Ends a rolling upgrade by raising the cluster's format level.
//!
//! An older release reads the marker only at start-up, so the level rises only after every process
//! that may be older has been fenced:
//! 1. The catalog requires the level. An older controller can no longer read it, and an older
//!    server can no longer register.
//! 2. The markers require the level. An older process can no longer start.
//! 3. Every log of an unregistered process is sealed. A server that is suspended or partitioned
//!    can no longer acknowledge a commit, and restarts when it notices. An older server that has no
//!    log yet could attach the databases of its id, so their manifests get a format that it cannot read.
//! 4. The markers allow the new formats, and heartbeat replies tell the servers.
//!
//! Every step is idempotent, so repeating the request resumes an interrupted finalization.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_manifest::{
    CasOutcome, Manifest, Ownership, find_latest_copy_version, read_existing_manifest,
    replace_manifest,
};
use pagestore_protocol::control::FinalizationResult;
use pagestore_store_identity::{raise_marker_levels, read_cluster_marker};
use pagestore_types::{ApiError, DatabaseId, ErrorCode, ServerId, envelope::FormatLevel};
use tokio::time::sleep;

use crate::{
    catalog::{CatalogState, Change, Transaction},
    fleet::Fleet,
    log_servers::LogServers,
    term::Term,
};

const SEAL_CONCURRENCY: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Finalization<'a> {
    pub term: &'a Term,
    pub fleet: &'a Fleet,
    pub log_servers: &'a LogServers,
}

impl Finalization<'_> {
    /// Returns once every server that is not down writes the latest formats.
    pub async fn finalize_cluster(&self) -> Result<FinalizationResult, ApiError> {
        let Term { bucket, catalog, environment, .. } = self.term;
        let convert_error = |error| ApiError::unavailable(format!("cannot finalize: {error}"));
        let level = FormatLevel::LATEST;
        let older_log_servers = match catalog.get_state().required_level < level {
            true => self.log_servers.list_servers_below(level).await,
            false => Vec::new(),
        };
        catalog.transact(|it| self.require_latest_level(it, &older_log_servers)).await?;
        let marker = read_cluster_marker(bucket, environment).await.map_err(convert_error)?;
        if marker.format_level < level {
            let require = raise_marker_levels(bucket, environment, level, marker.format_level);
            require.await.map_err(convert_error)?;
            self.seal_unregistered_logs().await?;
            self.fence_databases_of_down_servers().await?;
            raise_marker_levels(bucket, environment, level, level).await.map_err(convert_error)?;
        }
        let is_behind = |levels: Option<(_, _)>| levels.is_none_or(|(_, current)| current < level);
        while !self.list_live_servers(&catalog.get_state(), is_behind).is_empty() {
            sleep(POLL_INTERVAL).await;
        }
        Ok(FinalizationResult { previous_format_level: marker.format_level, format_level: level })
    }

    fn require_latest_level(
        &self,
        transaction: &mut Transaction,
        older_log_servers: &[ServerId],
    ) -> Result<(), ApiError> {
        let level = FormatLevel::LATEST;
        if transaction.required_level >= level {
            return Ok(());
        }
        let mut older_servers = self.list_live_servers(transaction, |levels| {
            levels.is_some_and(|(supported, _)| supported < level)
        });
        older_servers.extend_from_slice(older_log_servers);
        if !older_servers.is_empty() {
            let view = self.fleet.get_view();
            let is_silent = |id| view.get_condition(id).has_fault;
            let advice =
                match transaction.servers.values().all(|it| it.is_down() || is_silent(&it.id)) {
                    // No server is declared down while all are silent.
                    true => "no server answers, so start one with the new release",
                    false => "upgrade or stop them first",
                };
            let ids: Vec<_> = older_servers.iter().map(ServerId::as_str).collect();
            return Err(ApiError::invalid_argument(format!(
                "these servers run a release without format level {}; {advice}: {}",
                level.0,
                ids.join(", ")
            )));
        }
        if let Some(id) = self.list_live_servers(transaction, |levels| levels.is_none()).first() {
            return Err(ApiError::unavailable(format!(
                "the release of server {id} is unknown until it sends a heartbeat"
            )));
        }
        transaction.push(Change::RequireFormatLevel(level));
        Ok(())
    }

    /// `is_selected` gets the supported and the current level of a server's latest heartbeat.
    fn list_live_servers(
        &self,
        state: &CatalogState,
        is_selected: impl Fn(Option<(FormatLevel, FormatLevel)>) -> bool,
    ) -> Vec<ServerId> {
        (state.servers.values())
            .filter(|server| !server.is_down() && is_selected(self.fleet.get_format_levels(server)))
            .map(|server| server.id.clone())
            .collect()
    }

    async fn fence_databases_of_down_servers(&self) -> Result<(), ApiError> {
        let state = self.term.catalog.get_state();
        let down_servers = state.servers.values().filter(|server| server.is_down());
        let mut ids = Vec::from_iter(down_servers.flat_map(|server| state.hosted.iter(&server.id)));
        ids.retain(|id| state.databases[id].is_created());
        let updates = stream::iter(ids).map(|id| self.fence_database(id));
        updates.buffer_unordered(SEAL_CONCURRENCY).try_collect().await
    }

    /// Stores the manifest at the latest level, unless a running server has the database.
    async fn fence_database(&self, id: DatabaseId) -> Result<(), ApiError> {
        let Term { bucket, catalog, .. } = self.term;
        let copy_version = find_latest_copy_version(bucket, id).await?;
        let mut stored = match read_existing_manifest(bucket, id).await {
            Err(error) if error.code == ErrorCode::DataCorrupt => return Ok(()),
            result => result?,
        };
        // A write would give an outdated manifest the version of its copy, which hides the damage.
        if copy_version > Some(stored.manifest.version) {
            return Ok(());
        }
        while stored.manifest.format_level < FormatLevel::LATEST {
            match &stored.manifest.owner.ownership {
                Ownership::Deleted => return Ok(()),
                Ownership::Owned { server, log_id }
                    if catalog.get_state().get_live_process(&server.id, *log_id).is_some() =>
                {
                    return Ok(());
                }
                _ => {}
            }
            let manifest =
                Manifest { format_level: FormatLevel::LATEST, ..stored.manifest.clone() };
            let (CasOutcome::Written(next) | CasOutcome::Conflict(next)) =
                replace_manifest(bucket, &stored, manifest).await?;
            stored = next;
        }
        Ok(())
    }

    /// A server of this release that has not registered yet is fenced too, and restarts.
    async fn seal_unregistered_logs(&self) -> Result<(), ApiError> {
        let mut log_ids = self.term.recovery.list_logs().await?;
        let state = self.term.catalog.get_state();
        log_ids.retain(|&log_id| {
            state.servers.values().all(|server| server.log_id != log_id || server.is_down())
        });
        let seals = stream::iter(log_ids).map(|log_id| self.term.recovery.seal(log_id));
        Ok(seals.buffer_unordered(SEAL_CONCURRENCY).try_collect().await?)
    }
}
