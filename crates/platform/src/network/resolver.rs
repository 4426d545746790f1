//! Resolves host names so that a slow name server or a shortage of threads stops no connection.
//!
//! A lookup runs on its own thread and outlives its callers, whose timeouts may be shorter. Callers
//! of one name share it, and use the previous result if it is slow or cannot start.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::sync::Mutex;

/// How long after the start of a lookup its callers take the previous result. It is well below
/// every connection timeout.
const MAX_LOOKUP_DELAY: Duration = Duration::from_millis(250);

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;
type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Clone)]
struct Lookup {
    start_time: Instant,
    result: watch::Receiver<Option<LookupResult>>,
}

#[derive(Default)]
struct NameState {
    /// The result of the last lookup that succeeded before `lookup`.
    previous_addresses: Option<Vec<SocketAddr>>,
    lookup: Option<Lookup>,
}

pub struct NameResolver {
    names: Mutex<HashMap<String, NameState>>,
    look_up_name: Arc<LookupFunction>,
    thread_stack_bytes: usize,
}

impl Default for NameResolver {
    fn default() -> Self {
        let look_up_name = |address: &str| Ok(address.to_socket_addrs()?.collect());
        Self {
            names: Mutex::default(),
            look_up_name: Arc::new(look_up_name),
            thread_stack_bytes: 2 << 20,
        }
    }
}

impl NameResolver {
    /// `address` has the form `host:port`.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(numeric_address) = address.parse() {
            return Ok(vec![numeric_address]);
        }
        let (lookup, previous_addresses) = self.join_lookup(address);
        let mut lookup = match lookup {
            Ok(lookup) => lookup,
            Err(error) => return previous_addresses.ok_or(error),
        };
        let completion = lookup.result.wait_for(Option::is_some);
        let result = match previous_addresses {
            None => completion.await,
            Some(addresses) => {
                match timeout_at(lookup.start_time + MAX_LOOKUP_DELAY, completion).await {
                    Ok(result) => result,
                    Err(_) => return Ok(addresses),
                }
            }
        };
        let result = result.map_err(io::Error::other)?.clone().expect("the lookup has ended");
        result.map_err(|error| io::Error::new(error.kind(), error))
    }

    /// Returns the lookup in progress or a new one, and the last addresses.
    fn join_lookup(&self, address: &str) -> (io::Result<Lookup>, Option<Vec<SocketAddr>>) {
        let mut names = self.names.lock();
        let state = names.entry(address.to_owned()).or_default();
        if let Some(ended) = state.lookup.take_if(|lookup| lookup.result.borrow().is_some())
            && let Some(Ok(addresses)) = &*ended.result.borrow()
        {
            state.previous_addresses = Some(addresses.clone());
        }
        let lookup = state.lookup.clone().map_or_else(|| self.start_lookup(address), Ok);
        state.lookup = lookup.as_ref().ok().cloned();
        (lookup, state.previous_addresses.clone())
    }

    fn start_lookup(&self, address: &str) -> io::Result<Lookup> {
        let (sender, result) = watch::channel(None);
        let (address, look_up_name) = (address.to_owned(), self.look_up_name.clone());
        let run_lookup =
            move || sender.send_replace(Some(look_up_name(&address).map_err(Arc::new)));
        thread::Builder::new()
            .name("resolver".to_owned())
            .stack_size(self.thread_stack_bytes)
            .spawn(run_lookup)?;
        Ok(Lookup { start_time: Instant::now(), result })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test]
    async fn failure_to_start_a_thread_gives_the_previous_addresses_or_an_error() {
        let expected = vec!["127.0.0.1:1".parse().unwrap()];
        let addresses = expected.clone();
        let look_up_name = Arc::new(move |_: &str| Ok(addresses.clone()));
        let mut resolver = NameResolver { look_up_name, ..Default::default() };
        resolver.resolve_address("store:1").await.unwrap();
        resolver.thread_stack_bytes = 1 << 60;
        assert_eq!(resolver.resolve_address("store:1").await.unwrap(), expected);
        resolver.resolve_address("other:1").await.unwrap_err();
    }

    #[tokio::test]
    async fn result_of_an_abandoned_lookup_is_used_until_the_next_one_ends() {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let look_up_name = move |_: &str| receiver.lock().recv().map_err(io::Error::other);
        let resolver = NameResolver { look_up_name: Arc::new(look_up_name), ..Default::default() };
        for _ in 0..2 {
            let lookup = resolver.resolve_address("store:1");
            timeout(Duration::from_millis(1), lookup).await.unwrap_err();
        }
        for address in ["127.0.0.1:1", "127.0.0.2:1"] {
            let expected = vec![address.parse().unwrap()];
            sender.send(expected.clone()).unwrap();
            while resolver.names.lock()["store:1"]
                .lookup
                .as_ref()
                .unwrap()
                .result
                .borrow()
                .is_none()
            {
                sleep(Duration::from_millis(1)).await;
            }
            let lookup = timeout(Duration::from_secs(30), resolver.resolve_address("store:1"));
            assert_eq!(lookup.await.unwrap().unwrap(), expected);
        }
    }
}
