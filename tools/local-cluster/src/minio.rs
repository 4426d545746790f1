//! MinIO in place of the object server.

use std::path::Path;

use crate::{
    ClusterError, Node, Secrets,
    files::create_directory,
    node_options::{BACKUP_BUCKET_NAME, BUCKET_NAME},
};

pub(crate) fn replace_with_minio(
    node: &mut Node,
    executable: &Path,
    secrets: &Secrets,
) -> Result<(), ClusterError> {
    // On a single drive, each directory is a bucket.
    create_directory(&node.data_directory.join(BUCKET_NAME))?;
    create_directory(&node.data_directory.join(BACKUP_BUCKET_NAME))?;
    let [executable, directory] =
        [executable, &node.data_directory].map(|path| path.display().to_string());
    let command = [&executable, "server", "--quiet", "--address", &node.get_address(), &directory];
    node.command = command.map(String::from).into();
    node.health_path = "/minio/health/cluster";
    let variables = [
        ("MINIO_ROOT_USER", &*secrets.access_key_id),
        ("MINIO_ROOT_PASSWORD", &secrets.secret_access_key),
        // Otherwise an unfinished upload locks its key for 30 s.
        ("MINIO_IDLE_TIMEOUT", "5s"),
        // These would open further ports or contact the vendor.
        ("MINIO_BROWSER", "off"),
        ("MINIO_UPDATE", "off"),
        ("MINIO_CALLHOME_ENABLE", "off"),
    ];
    let variables = variables.map(|(name, value)| (name.to_owned(), value.to_owned()));
    node.config.environment_variables.extend(variables);
    Ok(())
}
