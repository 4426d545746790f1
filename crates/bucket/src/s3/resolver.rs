//! Resolves host names without tokio's blocking pool, which panics if it cannot start a thread.

use std::{fmt, io, net::SocketAddr, panic::AssertUnwindSafe, sync::Arc};

use object_store::client::{DnsFuture, DnsResolver};
use pagestore_platform::NameResolver;
use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

/// Spreads connections over all addresses of a host.
#[derive(Default)]
pub(super) struct ShufflingResolver(AssertUnwindSafe<Arc<NameResolver>>);

impl ShufflingResolver {
    fn resolve_host(
        &self,
        host: &str,
    ) -> impl Future<Output = io::Result<Vec<SocketAddr>>> + use<> {
        let (resolver, address) = (self.0.clone(), format!("{host}:0"));
        async move {
            let mut addresses = resolver.resolve_address(&address).await?;
            addresses.shuffle(&mut rand::rng());
            Ok(addresses)
        }
    }
}

impl Resolve for ShufflingResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let lookup = self.resolve_host(name.as_str());
        Box::pin(async move { Ok(Box::new(lookup.await?.into_iter()) as Addrs) })
    }
}

impl DnsResolver for ShufflingResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let lookup = self.resolve_host(host);
        Box::pin(async move { Ok(lookup.await?.iter().map(SocketAddr::ip).collect()) })
    }
}

impl fmt::Debug for ShufflingResolver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ShufflingResolver")
    }
}
