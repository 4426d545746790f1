//! What `volume run` must know before it mounts the volume and fences its writer.

use pagestore_client::{Database, DatabaseId, DatabaseStatus, ErrorCode, VersionQuery};

use super::backend::check_version;
use crate::{
    Result, VolumeError,
    file_system::format::{INSTANCE_PAGE, InstanceRecord, LINEAGE_PAGE, LineageRecord},
};

pub struct VolumeIdentity {
    pub family_id: u32,
    /// Whether this is a past version, a branch, an import or a restored backup.
    pub is_copy: bool,
}

impl VolumeIdentity {
    /// `version` is `None` for the latest one.
    pub async fn read(database: &Database, version: Option<VersionQuery>) -> Result<Self> {
        let database = database.with_retry_budget(false);
        loop {
            match Self::try_read(&database, version).await {
                Err(VolumeError::Api(error))
                    if error.code == ErrorCode::LsnExpired && version.is_none() => {}
                result => return result,
            }
        }
    }

    async fn try_read(database: &Database, version: Option<VersionQuery>) -> Result<Self> {
        let status = database.get_status().await?;
        let (lsn, page_count) = match version {
            None => (status.durable_lsn, status.page_count),
            _ => database.select_version(version).await.map(|it| (it.lsn, it.page_count))?,
        };
        let superblock = check_version(database, lsn, page_count).await?;
        let read_page = |page| database.read_page(page, lsn);
        let (instance_page, lineage_page) =
            tokio::try_join!(read_page(INSTANCE_PAGE), read_page(LINEAGE_PAGE))?;
        let database_ids = list_database_ids(database, &status);
        let is_copy = version.is_some()
            || LineageRecord::decode_page(&lineage_page).is_copy
            || InstanceRecord::decode_page(&instance_page).is_inherited(&database_ids);
        Ok(Self { family_id: superblock.get_family_id(), is_copy })
    }
}

/// Returns the id of `database`, and those that it had before its undeletes.
pub(super) fn list_database_ids(database: &Database, status: &DatabaseStatus) -> Vec<DatabaseId> {
    status.former_ids.iter().copied().chain([database.get_id()]).collect()
}
