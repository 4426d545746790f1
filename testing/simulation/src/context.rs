//! What all tasks of one simulation share.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use pagestore_bucket::MemoryStore;
use pagestore_client::Client;
use pagestore_platform::SimulatedNetwork;
use pagestore_types::DatabaseId;
use tokio::sync::watch;

use crate::{
    clock_offsets::ClockOffsets,
    cluster::Role,
    random::Random,
    report::Recorder,
    scenario::{Profile, Scenario},
};

pub(crate) struct Context {
    pub random: Random,
    pub scenario: Scenario,
    pub recorder: Recorder,
    pub network: SimulatedNetwork,
    pub store: MemoryStore,
    /// Every node has the disk with which it last ran, so a start must need no operator.
    pub has_intact_witnesses: Cell<bool>,
    /// A node has restarted without its current sentinel files.
    pub has_lost_witness: Cell<bool>,
    /// A fault has been injected after which the controller may fail a server over.
    pub may_have_failed_over: Cell<bool>,
    pub clock_offsets: RefCell<ClockOffsets>,
    /// The store has been restored or damaged on purpose, so the operator accepts it for any reason.
    pub is_store_replaced: Cell<bool>,
    /// No host with one of these roles restarts.
    pub stopped_roles: watch::Sender<&'static [Role]>,
    /// When the leases end that began before the finalization of an upgrade, and that no manifest records.
    pub unrecorded_lease_end: Cell<Option<tokio::time::Instant>>,
    /// The highest token generation whose revocation has returned. A deletion ends all of them.
    pub ended_token_generations: RefCell<BTreeMap<DatabaseId, u64>>,
    /// The clients of the writers, once they have a prefix token.
    pub tenant_clients: watch::Sender<Vec<Client>>,
    /// The databases to which damage has been reported, and `None` if it has stopped a process.
    pub damage_reports: watch::Sender<BTreeSet<Option<DatabaseId>>>,
}

impl Context {
    pub fn new(profile: Profile, seed: u64) -> Rc<Self> {
        let random = Random::new(seed);
        let scenario = Scenario::generate(profile, &random);
        tracing::debug!(target: "simulation", "{scenario:#?}");
        let network = SimulatedNetwork::new(random.generate_u64());
        network.set_latency_ms(0..=scenario.max_network_latency_ms);
        network.set_buffer_bytes(scenario.stream_buffer_bytes);
        let store = MemoryStore::with_seed(random.generate_u64());
        store.set_faults(scenario.store_faults.clone());
        Rc::new(Self {
            unrecorded_lease_end: Cell::default(),
            random,
            scenario,
            recorder: Recorder::new(),
            network,
            store,
            has_intact_witnesses: Cell::new(false),
            has_lost_witness: Cell::new(false),
            may_have_failed_over: Cell::new(false),
            clock_offsets: RefCell::default(),
            is_store_replaced: Cell::new(false),
            stopped_roles: watch::Sender::default(),
            ended_token_generations: RefCell::default(),
            tenant_clients: watch::Sender::default(),
            damage_reports: watch::Sender::default(),
        })
    }
}
