//! Starts a pagestore cluster as child processes on loopback. `pagestore dev`, `pagestore bench`
//! and the process-level tests all use it.
//!
//! The cluster directory has this layout:
//!
//! | Path | Content |
//! |---|---|
//! | `cluster.json` | The [`ClusterDescription`], while the cluster is ready. Mode 0600. |
//! | `secrets.json` | The [`Secrets`], generated at the first start. Mode 0600. |
//! | `config/<id>.toml` | The secret options of a node. Mode 0600. |
//! | `tls/` | With TLS: the certificate authority, and one certificate for all nodes. |
//! | `logs/<id>.log` | The standard output and standard error of a node. |
//! | `<id>/` | The data directory of a server or an object server. |

mod certificates;
mod cluster;
mod config;
mod description;
mod error;
mod files;
mod minio;
mod node;
mod node_options;
mod ports;
mod process;
mod proxy;
mod secrets;
mod startup;
mod temporary;

pub use certificates::{CertificateAuthority, CertificateFiles};
pub use cluster::{LocalCluster, create_http_client};
pub use config::{ClusterConfig, Link, LinkHook, NodeConfig, PreExecHook};
pub use description::{ClusterDescription, NodeDescription, Role};
pub use error::ClusterError;
pub use files::write_private_file;
pub use node::Node;
pub use process::bind_to_launcher;
pub use proxy::{ProxyStream, TcpProxy};
pub use rustix::process::Signal;
pub use secrets::{Secrets, generate_secret};
pub use temporary::TemporaryCluster;
