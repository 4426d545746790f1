//! `pagestore controller`: the controller together with the HTTP API.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use pagestore_client::{Client, ClientConfig};
use pagestore_controller::{ControllerOptions, RouterContext};

#[derive(clap::Args)]
pub struct ControllerArguments {
    /// The URLs of all controllers, this one included. The HTTP API sends its calls to the active
    /// one, so a standby can serve it too [default: --listen]
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    controller: Vec<String>,
    #[command(flatten)]
    pub options: ControllerOptions,
}

pub fn run_controller(arguments: ControllerArguments) -> Result<()> {
    let ControllerArguments { controller: urls, options } = arguments;
    let listen = options.config.listen.clone();
    let is_wildcard = listen.parse().is_ok_and(|address: SocketAddr| address.ip().is_unspecified());
    ensure!(
        !(urls.is_empty() && is_wildcard && options.security.tls.tls_cert_file.is_some()),
        "no certificate names the listen address {listen}; set --controller to a URL of this node"
    );
    if !urls.is_empty() {
        // Refuses a malformed URL now instead of in every call.
        let ca_file = options.security.tls.tls_ca_file.as_ref();
        Client::new(ClientConfig::new(&urls.join(","), "").with_optional_ca_file(ca_file)?)?;
    }
    let create_router = |context: RouterContext| {
        let urls = match urls.join(",") {
            urls if !urls.is_empty() => urls,
            _ if listen.ends_with(":0") => context.local_address,
            _ => listen,
        };
        let lookup = move |selector: &_| context.catalog.find_database(selector);
        let client_config =
            ClientConfig { environment: context.environment, ..ClientConfig::new(&urls, "") };
        pagestore_http_api::create_router(client_config, context.authenticator, lookup)
    };
    Ok(pagestore_controller::run(options, create_router)?)
}
