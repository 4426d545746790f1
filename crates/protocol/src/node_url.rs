//! The URLs with which operators name nodes.

use pagestore_platform::Network;
use pagestore_types::ApiError;

/// Converts `http://host:port`, `https://host:port` or `host:port` to `host:port`.
///
/// An `https` URL is refused unless `network` encrypts, so that a token is never sent in clear
/// text against the user's intent.
pub fn parse_node_url(url: &str, network: &dyn Network) -> Result<String, ApiError> {
    let url = url.trim();
    let (scheme, authority) = url.split_once("://").unwrap_or(("http", url));
    let address = authority.trim_end_matches('/');
    let has_host_and_port = address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains(['/', '@', '?', ' ']) && port.parse::<u16>().is_ok()
    });
    let problem = match scheme {
        "https" if !network.is_encrypted() => "requires TLS, but no CA certificate is configured",
        "http" | "https" if has_host_and_port => return Ok(address.to_owned()),
        _ => "must have the form http://host:port or https://host:port",
    };
    Err(ApiError::invalid_argument(format!("URL {url:.200?} {problem}")))
}
