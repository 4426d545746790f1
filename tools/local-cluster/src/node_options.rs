//! Translates a [`ClusterConfig`] into the options of each node.

use std::{fmt::Display, path::Path};

use crate::{
    CertificateFiles, ClusterConfig, ClusterError, Link, Node, Role, Secrets, write_private_file,
};

/// The name of the bucket on the object servers.
pub(crate) const BUCKET_NAME: &str = "pagestore";
pub(crate) const BACKUP_BUCKET_NAME: &str = "pagestore-backup";

/// What all nodes of a cluster have in common.
pub(crate) struct SharedOptions<'a> {
    pub config: &'a ClusterConfig,
    pub secrets: &'a Secrets,
    pub certificate: Option<&'a CertificateFiles>,
    pub executable: &'a Path,
    pub config_directory: &'a Path,
    pub addresses: Vec<(Role, String)>,
}

impl SharedOptions<'_> {
    /// Writes the secret options of `node` to its configuration file, and returns its command.
    pub(crate) fn prepare_command(&self, node: &Node) -> Result<Vec<String>, ClusterError> {
        let options = self.collect_options(node)?;
        let config_path = self.config_directory.join(format!("{}.toml", node.id));
        write_private_file(&config_path, options.secrets.to_string().as_bytes())?;
        let mut command = vec![self.executable.display().to_string(), node.role.to_string()];
        command.extend(["--config".to_owned(), config_path.display().to_string()]);
        command.extend(options.flags);
        command.extend_from_slice(&node.config.extra_arguments);
        Ok(command)
    }

    fn resolve_link(
        &self,
        node: &Node,
        target_role: Role,
        target_address: String,
    ) -> Result<String, ClusterError> {
        let Some(hook) = &self.config.link_hook else { return Ok(target_address) };
        hook(Link { node_id: node.id.clone(), target_role, target_address })
            .map_err(|cause| node.wrap_error("create a link of", cause))
    }

    /// Returns the URLs at which `node` reaches the nodes with `role`, separated by commas.
    fn format_urls(&self, node: &Node, role: Role) -> Result<String, ClusterError> {
        let mut urls = Vec::new();
        for (_, address) in self.addresses.iter().filter(|entry| entry.0 == role) {
            let address = self.resolve_link(node, role, address.clone())?;
            urls.push(format!("{}://{address}", node.url_scheme));
        }
        Ok(urls.join(","))
    }

    fn add_identity_flags(
        &self,
        node: &Node,
        options: &mut NodeOptions,
    ) -> Result<(), ClusterError> {
        options.add_flag("id", &node.id);
        options.add_flag("data-dir", node.data_directory.display());
        if self.config.link_hook.is_some() {
            let address = self.resolve_link(node, node.role, node.get_address())?;
            options.add_flag("advertise-address", address);
        }
        Ok(())
    }

    fn add_backup_options(
        &self,
        node: &Node,
        options: &mut NodeOptions,
    ) -> Result<(), ClusterError> {
        let urls = self.format_urls(node, Role::ObjectServer)?;
        options.add_flag("backup-s3-endpoint", urls.split(',').next().unwrap_or_default());
        options.add_flag("backup-s3-bucket", BACKUP_BUCKET_NAME);
        if let Some(files) = self.certificate {
            options.add_flag("backup-s3-ca-file", files.authority_path.display());
        }
        options.add_secret("backup_s3_access_key_id", &self.secrets.access_key_id);
        options.add_secret("backup_s3_secret_access_key", &self.secrets.secret_access_key);
        Ok(())
    }

    fn collect_options(&self, node: &Node) -> Result<NodeOptions, ClusterError> {
        let mut options = NodeOptions::default();
        options.add_flag("listen", node.get_address());
        if let Some(files) = self.certificate {
            options.add_flag("tls-cert-file", files.certificate_path.display());
            options.add_flag("tls-key-file", files.key_path.display());
            if node.role != Role::ObjectServer {
                options.add_flag("tls-ca-file", files.authority_path.display());
                options.add_flag("s3-ca-file", files.authority_path.display());
            }
        }
        match node.role {
            Role::ObjectServer => {
                options.add_flag("data-dir", node.data_directory.display());
                options
                    .add_flag("latency-ms", self.config.object_store_latency.as_secs_f64() * 1e3);
                options.add_secret("access_key_id", &self.secrets.access_key_id);
                options.add_secret("secret_access_key", &self.secrets.secret_access_key);
                if self.config.has_backup_bucket {
                    options.add_flag("buckets", format!("{BUCKET_NAME},{BACKUP_BUCKET_NAME}"));
                }
                return Ok(options);
            }
            Role::Controller => options.add_flag("rebalance", self.config.rebalance),
            Role::LogServer => {
                self.add_identity_flags(node, &mut options)?;
                options.add_flag("zone", node.id.replace("log-server", "zone"));
                if let Some(local_disk_bytes) = node.config.local_disk_bytes {
                    options.add_flag("disk-limit", local_disk_bytes);
                }
            }
            Role::Server => {
                self.add_identity_flags(node, &mut options)?;
                // The nodes share this machine's CPUs unless the caller has divided them.
                if !node
                    .config
                    .extra_arguments
                    .iter()
                    .any(|argument| argument.starts_with("--pin-threads"))
                {
                    options.add_flag("pin-threads", false);
                }
                if let Some(memory_bytes) = node.config.memory_bytes {
                    options.add_flag("memory-limit", memory_bytes);
                }
                if let Some(local_disk_bytes) = node.config.local_disk_bytes {
                    options.add_flag("local-disk-limit", local_disk_bytes);
                }
            }
        }
        options.add_flag("controller", self.format_urls(node, Role::Controller)?);
        options.add_flag("s3-endpoints", self.format_urls(node, Role::ObjectServer)?);
        if node.role == Role::Controller && self.config.has_backup_bucket {
            self.add_backup_options(node, &mut options)?;
        }
        options.add_flag("s3-bucket", BUCKET_NAME);
        options.add_secret("s3_access_key_id", &self.secrets.access_key_id);
        options.add_secret("s3_secret_access_key", &self.secrets.secret_access_key);
        match &self.config.admin_token_file {
            Some(path) => {
                write_private_file(path, self.secrets.admin_token.as_bytes())?;
                options.add_flag("admin-token-file", path.display());
            }
            None => options.add_secret("admin_token", &self.secrets.admin_token),
        }
        Ok(options)
    }
}

#[derive(Default)]
struct NodeOptions {
    flags: Vec<String>,
    secrets: toml::Table,
}

impl NodeOptions {
    fn add_flag(&mut self, name: &str, value: impl Display) {
        self.flags.extend([format!("--{name}"), value.to_string()]);
    }

    fn add_secret(&mut self, key: &str, value: &str) {
        self.secrets.insert(key.to_owned(), value.into());
    }
}
