//! Writes lost cluster markers again, with the id and the format level that the other objects show.

use std::collections::BTreeSet;

use pagestore_controller::CatalogRecovery;
use pagestore_node::PROCESS_MARKER_PREFIX;
use pagestore_store_identity::{
    CLUSTER_KEY, migrate_cluster, read_cluster_marker, restore_markers,
};
use pagestore_types::{ClusterId, envelope::FormatLevel};

use crate::{ClusterRecovery, Finding, Outcome, RecoveryError};

impl ClusterRecovery {
    /// `given_id` is the operator's answer if the objects name no cluster, or several.
    pub(crate) async fn restore_markers(
        &self,
        given_id: Option<ClusterId>,
        has_databases: bool,
    ) -> Result<(ClusterId, Vec<Finding>), RecoveryError> {
        let mut detail = "the marker is written again".to_owned();
        let mut restored = restore_markers(&self.bucket, &self.environment, None).await?;
        if restored.is_none() && self.bucket.split_into_stores().count() == 1 {
            let (mut cluster_ids, format_level) =
                CatalogRecovery::find_identity(&self.bucket).await?;
            if !has_databases && format_level.is_none() && cluster_ids.is_empty() {
                return Err(RecoveryError::NoCluster);
            }
            cluster_ids.extend(self.list_process_cluster_ids().await?);
            let cluster_id = match given_id {
                Some(id) => {
                    Some(id).filter(|id| cluster_ids.is_empty() || cluster_ids.contains(id))
                }
                None => cluster_ids.first().copied().filter(|_| cluster_ids.len() == 1),
            };
            let cluster_id = cluster_id.ok_or(RecoveryError::UnknownClusterId(cluster_ids))?;
            // At too low a level, every deletion would purge, and an earlier release could start.
            let level = format_level.unwrap_or_else(|| {
                let level = FormatLevel::LATEST;
                detail += &format!(" with format level {}, because no object shows one", level.0);
                level
            });
            let fallback = Some((cluster_id, level));
            restored = restore_markers(&self.bucket, &self.environment, fallback).await?;
        }
        let (cluster_id, positions) = restored.ok_or(RecoveryError::NoCluster)?;
        let marker = read_cluster_marker(&self.bucket, &self.environment).await?;
        if migrate_cluster(&self.bucket, &self.environment, marker.format_level).await? {
            let (from, to) = (marker.format_level.0, FormatLevel::LATEST.0);
            let action =
                if self.is_dry_run { "without --dry-run, this would migrate" } else { "migrated" };
            tracing::warn!(from, to, "{action} the format level");
        }
        let findings = Vec::from_iter(positions.into_iter().map(|position| {
            let problem = format!("it is missing or unreadable in {position}");
            Finding::new(Outcome::Repaired, CLUSTER_KEY, problem, &detail)
        }));
        self.store_findings(&findings).await?;
        Ok((cluster_id, findings))
    }

    /// At format level 1, only the markers of processes name their cluster.
    async fn list_process_cluster_ids(&self) -> Result<BTreeSet<ClusterId>, RecoveryError> {
        let mut ids = BTreeSet::new();
        for listed in self.bucket.list(PROCESS_MARKER_PREFIX).await? {
            let Some(object) = self.bucket.get(&listed.key).await? else { continue };
            ids.extend(String::from_utf8_lossy(&object.content).parse::<ClusterId>());
        }
        Ok(ids)
    }
}
