//! `pagestore generate`: the admin token and TLS certificates of a cluster.

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use pagestore_local_cluster::{CertificateAuthority, generate_secret, write_private_file};

use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum GenerateCommand {
    /// Write a new admin token to a file that only its owner can read
    AdminToken {
        /// The file. It must not exist
        file: PathBuf,
    },
    /// Write a node's certificate and key. The certificate authority is created at the first use
    Certificate {
        /// The DNS names and IP addresses at which clients reach the node
        #[arg(required = true, value_name = "HOST", value_parser = parse_host)]
        hosts: Vec<String>,
        /// Holds ca.pem and ca-key.pem, and receives NAME.pem and NAME-key.pem
        #[arg(long, value_name = "DIR", default_value = "pagestore-tls")]
        output_dir: PathBuf,
        /// The base name of the new files. They must not exist
        #[arg(long, default_value = "node")]
        name: pagestore_types::ServerId,
        /// How long the certificate is valid
        #[arg(long, value_name = "DAYS", default_value_t = 365)]
        #[arg(value_parser = clap::value_parser!(u16).range(1..=3650))]
        validity_days: u16,
    },
}

impl GenerateCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::AdminToken { file } => {
                ensure_absent(&file)?;
                write_private_file(&file, format!("{}\n", generate_secret()).as_bytes())?;
                print_line(format!("admin_token_file = {file:?}"))
            }
            Self::Certificate { hosts, output_dir, name, validity_days } => {
                let authority = CertificateAuthority::load_or_generate(&output_dir)?;
                let files = authority.get_files(name.as_str());
                ensure_absent(&files.certificate_path)?;
                ensure_absent(&files.key_path)?;
                authority.issue_certificate(&files, hosts, validity_days)?;
                print_line(format!("tls_cert_file = {:?}", files.certificate_path))?;
                print_line(format!("tls_key_file = {:?}", files.key_path))?;
                print_line(format!("tls_ca_file = {:?}", files.authority_path))
            }
        }
    }
}

fn parse_host(text: &str) -> Result<String> {
    let name = text.strip_prefix("*.").unwrap_or(text);
    let is_dns_name = !name.is_empty()
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
    ensure!(
        is_dns_name || text.parse::<IpAddr>().is_ok(),
        "expected one DNS name or IP address, without a scheme or port"
    );
    Ok(text.to_owned())
}

fn ensure_absent(path: &Path) -> Result<()> {
    let exists = path.try_exists().with_context(|| path.display().to_string())?;
    ensure!(!exists, "{} exists and is not overwritten", path.display());
    Ok(())
}
