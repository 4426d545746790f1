//! The credentials of a local cluster.

use std::path::Path;

use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};

use crate::{
    ClusterError,
    files::{read_json_file, write_json_file},
};

const FILE_NAME: &str = "secrets.json";

/// Generated at the first start in a cluster directory, and reused by later starts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secrets {
    pub admin_token: String,
    pub access_key_id: String,
    pub secret_access_key: String,
}

impl Secrets {
    /// Returns `None` if no cluster has been started in `data_directory`.
    pub fn read(data_directory: &Path) -> Result<Option<Self>, ClusterError> {
        read_json_file(&data_directory.join(FILE_NAME))
    }

    pub(crate) fn load_or_generate(data_directory: &Path) -> Result<Self, ClusterError> {
        let path = data_directory.join(FILE_NAME);
        if let Some(secrets) = read_json_file(&path)? {
            return Ok(secrets);
        }
        let secrets = Self {
            admin_token: generate_secret(),
            access_key_id: "pagestore".to_owned(),
            secret_access_key: generate_secret(),
        };
        write_json_file(&path, &secrets)?;
        Ok(secrets)
    }
}

/// Returns 43 alphanumeric characters (256 bits) from a cryptographically secure generator.
pub fn generate_secret() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 43)
}
