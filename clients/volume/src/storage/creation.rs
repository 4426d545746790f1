//! Creates a database that holds an empty file system.

use std::time::SystemTime;

use pagestore_client::{
    Client, CreateOptions, DatabaseInfo, DatabaseName, ErrorCode, Lsn, PageSize, WriterCondition,
};

use super::{backend::check_volume, convert_to_nanoseconds};
use crate::{
    Result,
    file_system::{FileSystem, format::PAGE_SIZE},
};

/// Applies if the cluster has no default. An engine's WAL alone would grow the history without bound.
const DEFAULT_RETENTION_S: u64 = 24 * 3600;

/// Repeating the call returns the same volume, and completes an interrupted one. It refuses an
/// existing database with other content.
pub async fn create_volume(
    client: &Client,
    name: DatabaseName,
    mut options: CreateOptions,
) -> Result<DatabaseInfo> {
    let has_retention = options.retention_s.is_some() || options.is_retention_unlimited;
    options.page_size = Some(PageSize::try_from(PAGE_SIZE as u64)?);
    let has_content = match client.open_database(name.clone()).await {
        Ok(database) if database.get_status().await?.durable_lsn > Lsn::ZERO => {
            check_volume(&database).await.map(|_| true)?
        }
        Err(error) if error.code != ErrorCode::DatabaseNotFound => return Err(error.into()),
        _ => false,
    };
    if !has_retention {
        match client.get_cluster().await {
            // A token that cannot read the cluster's default cannot choose a retention either.
            Err(error) if error.code == ErrorCode::PermissionDenied => {}
            Err(error) => return Err(error.into()),
            Ok(_) if has_content => options.ignores_default_retention = true,
            Ok(cluster) => {
                options.retention_s = cluster.defaults.retention_s.or(Some(DEFAULT_RETENTION_S));
            }
        }
    }

    let info = client.create_database(name, options).await?;
    let database = client.open_database_from_info(info.clone());
    loop {
        let write_first_commit = async {
            let condition = WriterCondition { expected_epoch: None, expected_lsn: Some(Lsn::ZERO) };
            let writer = database.open_writer_if(condition).await?;
            let time_ns = convert_to_nanoseconds(SystemTime::now());
            writer.submit_commit(FileSystem::create_first_commit(rand::random(), time_ns))?.await
        };
        match write_first_commit.await {
            // A concurrent call has opened a later epoch.
            Err(error) if error.code == ErrorCode::WriterFenced => {}
            Err(error) if error.code != ErrorCode::LsnConflict => return Err(error.into()),
            _ => return check_volume(&database).await.map(|_| info),
        }
    }
}
