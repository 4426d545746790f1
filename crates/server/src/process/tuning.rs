//! The options that override the storage engine's policies.

use std::time::Duration;

use bytesize::ByteSize;
use clap::ArgAction;
use pagestore_storage::StorageConfig;

use crate::ServerError;

const MIN_SIZE: ByteSize = ByteSize::kib(16);

/// An absent option keeps the default that the engine derives from the memory limit.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Storage tuning")]
pub struct StorageTuning {
    /// The size at which a memory layer is flushed and compaction ends a file [default: up to
    /// 32MiB, by memory limit].
    #[arg(long, value_name = "SIZE")]
    pub target_layer_size: Option<ByteSize>,

    /// The largest commit. One that is not streamed must also fit in memory [default: 32GiB].
    #[arg(long, value_name = "SIZE")]
    pub max_commit_size: Option<ByteSize>,

    /// The longest time until a commit is flushed to a layer file [default: 2m].
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub max_unflushed_age: Option<Duration>,

    /// Release a database that has had no request for this long. That frees its memory, but it is
    /// then unavailable in an object store outage [default: never].
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub database_idle_timeout: Option<Duration>,

    /// The most background compactions at once. 0 disables them [default: 3].
    #[arg(long, value_name = "COUNT")]
    pub max_concurrent_compactions: Option<u8>,

    /// Compress layer files with LZ4 [default: true].
    #[arg(long, value_name = "BOOL", action = ArgAction::Set)]
    pub compression: Option<bool>,

    /// Keep page directories and reconstructed pages [default: true].
    #[arg(long, value_name = "BOOL", action = ArgAction::Set)]
    pub page_cache: Option<bool>,
}

impl StorageTuning {
    pub(super) fn apply_overrides(&self, config: &mut StorageConfig) -> Result<(), ServerError> {
        if let Some(size) = self.target_layer_size {
            let max_bytes = config.file_buffer_bytes / 3;
            config.compaction.target_layer_bytes =
                check_size("target_layer_size", size, max_bytes)?;
        }
        if let Some(size) = self.max_commit_size {
            config.max_streamed_commit_bytes =
                check_size("max_commit_size", size, config.max_streamed_commit_bytes)?;
            config.max_commit_bytes = config.max_commit_bytes.min(size.0);
        }
        if let Some(age) = self.max_unflushed_age {
            let range = Duration::from_millis(100)..=Duration::from_secs(86_400);
            if !range.contains(&age) {
                let message = format!("max_unflushed_age {age:?} must be in {range:?}");
                return Err(ServerError::InvalidConfig(message));
            }
            config.max_unflushed_age = age;
        }
        if let Some(timeout) = self.database_idle_timeout {
            if timeout < Duration::from_secs(1) {
                let message = format!("database_idle_timeout {timeout:?} must be at least 1s");
                return Err(ServerError::InvalidConfig(message));
            }
            config.database_idle_timeout = Some(timeout);
        }
        if let Some(count) = self.max_concurrent_compactions {
            config.max_concurrent_compactions = count.into();
        }
        config.is_compression_enabled = self.compression.unwrap_or(config.is_compression_enabled);
        config.is_page_cache_enabled = self.page_cache.unwrap_or(config.is_page_cache_enabled);
        Ok(())
    }
}

fn check_size(option: &str, size: ByteSize, max_bytes: u64) -> Result<u64, ServerError> {
    let max_size = ByteSize(max_bytes);
    if (MIN_SIZE..=max_size).contains(&size) {
        return Ok(size.0);
    }
    Err(ServerError::InvalidConfig(format!(
        "{option} {size} must be from {MIN_SIZE} to {max_size} at this memory_limit"
    )))
}
