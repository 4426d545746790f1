//! An in-memory object store with fault injection, for tests and simulation.
//!
//! It is deterministic: time comes from tokio's clock and randomness from a seed.

mod capacity;
mod client;
mod damage;
mod faults;
mod objects;
mod overlay;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};

use self::{
    capacity::CapacityModel, client::MemoryClient, faults::InterceptionRule, objects::ObjectMap,
    overlay::OverlayBackend,
};
pub use self::{
    capacity::MemoryCapacity,
    faults::{Interception, InterceptionHandle, MemoryFaults, RequestFilter},
};
use crate::{Bucket, RequestKind, backend::Backend, routing::Routes};

/// The request log keeps this many of the most recent entries.
const MAX_LOGGED_REQUESTS: usize = 100_000;

/// One key of a request that a client sent. For LIST, `key` is the prefix.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoggedRequest {
    pub client_name: Arc<str>,
    pub kind: RequestKind,
    pub key: String,
}

/// Clones refer to the same store.
#[derive(Clone)]
pub struct MemoryStore {
    state: Arc<Mutex<StoreState>>,
}

struct StoreState {
    objects: ObjectMap,
    damaged_keys: BTreeSet<String>,
    random: StdRng,
    faults: MemoryFaults,
    capacity: Option<CapacityModel>,
    throttled_request_count: u64,
    has_outage: bool,
    ignored_header: Option<&'static str>,
    has_versioning: bool,
    disconnected_clients: BTreeSet<String>,
    /// By the prefix of a client's name.
    extra_latencies: BTreeMap<String, Duration>,
    rules: Vec<Arc<InterceptionRule>>,
    request_log: VecDeque<LoggedRequest>,
}

impl Default for MemoryStore {
    fn default() -> Self {
        Self::new()
    }
}

impl Bucket {
    /// Returns a handle for a dry run. It reads its own writes, and sends none to the store.
    #[must_use]
    pub fn with_writes_in_memory(mut self) -> Self {
        self.routes = Arc::new(self.routes.map_backends(OverlayBackend::wrap));
        self
    }
}

impl MemoryStore {
    pub fn new() -> Self {
        Self::with_seed(0)
    }

    /// `seed` determines the random choices of [`MemoryFaults`].
    pub fn with_seed(seed: u64) -> Self {
        let state = StoreState {
            objects: ObjectMap::default(),
            damaged_keys: BTreeSet::new(),
            random: StdRng::seed_from_u64(seed),
            faults: MemoryFaults::default(),
            capacity: None,
            throttled_request_count: 0,
            has_outage: false,
            ignored_header: None,
            has_versioning: false,
            disconnected_clients: BTreeSet::new(),
            extra_latencies: BTreeMap::new(),
            rules: Vec::new(),
            request_log: VecDeque::new(),
        };
        Self { state: Arc::new(Mutex::new(state)) }
    }

    pub fn connect(&self) -> Bucket {
        self.connect_as("")
    }

    /// Connects under a name that filters, the request log and [`Self::set_disconnected`] use.
    pub fn connect_as(&self, client_name: &str) -> Bucket {
        Bucket::new(Routes::new(vec![self.create_backend(client_name)], Vec::new()))
    }

    /// Connects to a bucket whose keys are spread over `stores`, which must not be empty.
    pub fn connect_to_all(stores: &[Self]) -> Bucket {
        Self::connect_with_log_bucket(stores, [])
    }

    /// Like [`Self::connect_to_all`], with the commit logs in `log_stores` unless that is empty.
    pub fn connect_with_log_bucket<'a>(
        main_stores: impl IntoIterator<Item = &'a Self>,
        log_stores: impl IntoIterator<Item = &'a Self>,
    ) -> Bucket {
        let connect = |store: &Self| store.create_backend("");
        let main_backends = main_stores.into_iter().map(connect).collect();
        Bucket::new(Routes::new(main_backends, log_stores.into_iter().map(connect).collect()))
    }

    /// Makes PUTs ignore `If-None-Match` or `If-Match`.
    pub fn set_ignored_header(&self, header: Option<&'static str>) {
        self.state.lock().ignored_header = header;
    }

    /// Makes each later PUT report a version id. The store keeps no earlier versions.
    pub fn enable_versioning(&self) {
        self.state.lock().has_versioning = true;
    }

    pub(crate) fn create_backend(&self, client_name: &str) -> Arc<dyn Backend> {
        Arc::new(MemoryClient { store: self.clone(), name: client_name.into() })
    }

    pub fn set_faults(&self, faults: MemoryFaults) {
        self.state.lock().faults = faults;
    }

    /// `None` is unlimited, which is the default.
    pub fn set_capacity(&self, capacity: Option<MemoryCapacity>) {
        self.state.lock().capacity = capacity.map(CapacityModel::new);
    }

    /// Returns the number of answers like `SlowDown` since the previous call.
    pub fn take_throttled_request_count(&self) -> u64 {
        std::mem::take(&mut self.state.lock().throttled_request_count)
    }

    /// During an outage every new request fails immediately.
    pub fn set_outage(&self, has_outage: bool) {
        self.state.lock().has_outage = has_outage;
    }

    /// New requests of a disconnected client are dropped, so they end with a timeout.
    pub fn set_disconnected(&self, client_name: &str, is_disconnected: bool) {
        let clients = &mut self.state.lock().disconnected_clients;
        if is_disconnected {
            clients.insert(client_name.to_owned());
        } else {
            clients.remove(client_name);
        }
    }

    /// Adds `latency` to each new request of the clients whose names start with `name_prefix`.
    pub fn set_extra_latency(&self, name_prefix: &str, latency: Duration) {
        self.state.lock().extra_latencies.insert(name_prefix.to_owned(), latency);
    }

    /// Applies `interception` to the requests that match `filter`, until the handle is dropped.
    pub fn intercept_requests(
        &self,
        filter: RequestFilter,
        interception: Interception,
    ) -> InterceptionHandle {
        let rule = Arc::new(InterceptionRule::new(filter, interception));
        let rules = &mut self.state.lock().rules;
        rules.retain(|rule| !rule.is_released());
        rules.push(rule.clone());
        InterceptionHandle { rule }
    }

    /// Returns the requests since the previous call, in the order in which they were sent.
    pub fn take_requests(&self) -> Vec<LoggedRequest> {
        std::mem::take(&mut self.state.lock().request_log).into()
    }

    /// Returns the sorted keys that start with `prefix`, without a request.
    pub fn list_keys(&self, prefix: &str) -> Vec<String> {
        self.state.lock().objects.scan_prefix(prefix, None).map(|(key, _)| key.clone()).collect()
    }

    /// Returns the keys that [`Interception::CorruptWrite`] has ever left in a wrong state.
    pub fn list_damaged_keys(&self) -> Vec<String> {
        self.state.lock().damaged_keys.iter().cloned().collect()
    }

    /// Returns the total size of the objects whose keys start with `prefix`, without a request.
    pub fn count_bytes(&self, prefix: &str) -> u64 {
        let state = self.state.lock();
        state.objects.scan_prefix(prefix, None).map(|(_, object)| object.content.len() as u64).sum()
    }

    /// Reads an object without a request.
    pub fn get_object(&self, key: &str) -> Option<Bytes> {
        self.state.lock().objects.get(key).map(|object| object.content.clone())
    }

    /// Writes an object without a request.
    pub fn set_object(&self, key: &str, content: impl Into<Bytes>) {
        self.state.lock().objects.insert(key, content.into());
    }

    /// Deletes an object without a request.
    pub fn remove_object(&self, key: &str) {
        self.state.lock().objects.remove(key);
    }

    /// Inverts the byte at `offset`. A second call restores it.
    ///
    /// # Panics
    /// If `key` does not exist or `offset` is outside the object.
    pub fn corrupt_object(&self, key: &str, offset: usize) {
        let mut content = self.get_object(key).expect("key must exist").to_vec();
        content[offset] ^= 0xff;
        self.set_object(key, content);
    }
}
