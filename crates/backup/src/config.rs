//! The options that select the backup bucket.

use std::path::PathBuf;

use pagestore_bucket::{BucketConfig, CredentialSource};
use pagestore_types::Secret;

/// No option defaults to that of the cluster's bucket, so its credentials never reach another endpoint.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Backup bucket")]
pub struct BackupBucketConfig {
    /// The URL of the S3 store that holds backups
    #[arg(long, value_name = "URL")]
    pub backup_s3_endpoint: Option<String>,

    /// The bucket for backups. It must exist
    #[arg(long, value_name = "NAME", default_value = Self::DEFAULT_BUCKET)]
    pub backup_s3_bucket: String,

    /// The region of the backup bucket
    #[arg(long, value_name = "NAME", default_value = "us-east-1")]
    pub backup_s3_region: String,

    /// The access key id for the backup bucket
    #[arg(long, value_name = "ID")]
    pub backup_s3_access_key_id: Option<String>,

    /// The secret key for the backup bucket
    #[arg(long, value_name = "SECRET", hide_env_values = true)]
    pub backup_s3_secret_access_key: Option<Secret>,

    /// The session token for the backup bucket
    #[arg(long, value_name = "SECRET", hide_env_values = true)]
    pub backup_s3_session_token: Option<Secret>,

    /// Get credentials for the backup bucket from this source instead of using static ones
    #[arg(long, value_name = "SOURCE")]
    pub backup_s3_credentials: Option<CredentialSource>,

    /// A PEM file with the only certificate authorities to trust for the backup bucket [default:
    /// those of the system]
    #[arg(long, value_name = "FILE")]
    pub backup_s3_ca_file: Option<PathBuf>,
}

impl BackupBucketConfig {
    pub const DEFAULT_BUCKET: &str = "pagestore-backup";

    /// Returns `None` if `backup_s3_endpoint` is not set.
    pub fn into_bucket_config(self) -> Option<BucketConfig> {
        Some(BucketConfig {
            s3_bucket: self.backup_s3_bucket,
            s3_region: self.backup_s3_region,
            s3_access_key_id: self.backup_s3_access_key_id,
            s3_secret_access_key: self.backup_s3_secret_access_key,
            s3_session_token: self.backup_s3_session_token,
            s3_credentials: self.backup_s3_credentials,
            s3_ca_file: self.backup_s3_ca_file,
            ..BucketConfig::new(self.backup_s3_endpoint?, "", "")
        })
    }
}
