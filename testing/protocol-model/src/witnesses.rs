//! A model of the witness rule: two page servers and three log servers stop, lose disks and restart, and
//! an older copy may replace the store while none of them runs.
//!
//! A store's state is one number, which each write raises. Running nodes record it in their sentinel files at
//! once, so the model omits the delay of those files. It also omits the exchange of statements.

use stateright::{Model, Property};

use crate::{CheckReport, check_model};

const SERVERS: [usize; 2] = [0, 1];
const LOG_SERVERS: [usize; 3] = [2, 3, 4];
const NODE_COUNT: usize = SERVERS.len() + LOG_SERVERS.len();

/// Each mutation removes one part of the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    AcceptOneServer,
    /// A majority of the listed log servers counts although it is a minority of the ensemble.
    IgnoreEnsembleMembers,
    /// A majority of log servers counts although the log is in object storage.
    AcceptPlainMajority,
    CountEmptyDisk,
    /// A file counts although it is older than the one that the controller has listed.
    CountOldDisk,
    IgnoreVeto,
    /// The controller lists the running nodes also when no page server is among them.
    DropLastServer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Stop(usize),
    Start(usize),
    /// A running node confirms this one.
    ConfirmByPeer(usize),
    ConfirmByWitnesses(usize),
    EraseDisk(usize),
    /// The disk goes back to the creation of the cluster.
    RestoreDisk(usize),
    StoreList,
    /// The commit log moves from the log servers to object storage, or back.
    ChangeDestination,
    /// The store is copied, and this page server then acknowledges a commit.
    CopyAndCommit(usize),
    RestoreCopy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Stopped,
    Waiting,
    Running,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Store {
    version: u8,
    /// The file that each listed node had reported.
    listed_files: [Option<u8>; NODE_COUNT],
    has_ensemble: bool,
    is_vetoed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    store: Store,
    copy: Option<Store>,
    is_restored: bool,
    phases: [Phase; NODE_COUNT],
    files: [Option<u8>; NODE_COUNT],
    lost_disk_count: u8,
    /// The copy lists the page server whose commit it lacks.
    is_committer_listed: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct WitnessModel {
    pub max_write_count: u8,
    pub max_lost_disk_count: u8,
    pub mutation: Option<Mutation>,
}

impl State {
    fn count_running_nodes(&self, nodes: &[usize]) -> usize {
        nodes.iter().filter(|&&node| self.phases[node] == Phase::Running).count()
    }
}

impl WitnessModel {
    /// Explores every state within the bounds, or until the first violation.
    pub fn check(self, thread_count: usize) -> CheckReport<Action> {
        check_model(self, thread_count)
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn has_quorum(&self, state @ State { store, .. }: &State) -> bool {
        let confirms_store = |node: usize| {
            let is_satisfied = |file| {
                file <= store.version
                    && (Some(file) >= store.listed_files[node]
                        || self.has_mutation(Mutation::CountOldDisk))
            };
            state.phases[node] == Phase::Waiting
                && state.files[node]
                    .map_or(self.has_mutation(Mutation::CountEmptyDisk), is_satisfied)
        };
        let count_votes = |nodes: &[usize]| {
            let listed = nodes.iter().copied().filter(|&node| store.listed_files[node].is_some());
            (listed.clone().filter(|&node| confirms_store(node)).count(), listed.count())
        };
        let (vote_count, listed_count) = count_votes(&SERVERS);
        if vote_count > 0
            && (vote_count == listed_count || self.has_mutation(Mutation::AcceptOneServer))
        {
            return true;
        }
        let (vote_count, listed_count) = count_votes(&LOG_SERVERS);
        let has_ensemble_majority =
            vote_count >= 2 || self.has_mutation(Mutation::IgnoreEnsembleMembers);
        vote_count * 2 > listed_count
            && has_ensemble_majority
            && (store.has_ensemble || self.has_mutation(Mutation::AcceptPlainMajority))
    }

    fn record_write(&self, state: &mut State) -> Option<()> {
        state.store.version += 1;
        for node in (0..NODE_COUNT).filter(|&node| state.phases[node] == Phase::Running) {
            state.files[node] = Some(state.store.version);
        }
        (!state.is_restored && state.store.version <= self.max_write_count + 1).then_some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require_condition = |condition: bool| condition.then_some(());
        let has_running_node = state.phases.contains(&Phase::Running);
        let has_running_server = state.count_running_nodes(&SERVERS) > 0;
        let can_replicate = state.count_running_nodes(&LOG_SERVERS) >= 2;
        match action {
            Action::Stop(node) => state.phases[node] = Phase::Stopped,
            Action::Start(node) => {
                require_condition(state.phases[node] == Phase::Stopped)?;
                state.phases[node] = Phase::Waiting;
                state.store.is_vetoed |= state.files[node] > Some(state.store.version);
            }
            Action::ConfirmByPeer(node) | Action::ConfirmByWitnesses(node) => {
                let has_proof = match action {
                    Action::ConfirmByPeer(_) => has_running_node,
                    _ => self.has_quorum(state),
                };
                require_condition(has_proof && state.phases[node] == Phase::Waiting)?;
                require_condition(
                    !state.store.is_vetoed || self.has_mutation(Mutation::IgnoreVeto),
                )?;
                state.phases[node] = Phase::Running;
                state.files[node] = state.files[node].max(Some(state.store.version));
            }
            Action::EraseDisk(node) | Action::RestoreDisk(node) => {
                require_condition(
                    state.phases[node] == Phase::Stopped
                        && state.lost_disk_count < self.max_lost_disk_count,
                )?;
                state.lost_disk_count += 1;
                state.files[node] = (action == Action::RestoreDisk(node)).then_some(0);
            }
            Action::StoreList => {
                require_condition(
                    has_running_server || self.has_mutation(Mutation::DropLastServer),
                )?;
                state.store.listed_files = std::array::from_fn(|node| {
                    state.files[node].filter(|_| state.phases[node] == Phase::Running)
                });
                self.record_write(state)?;
            }
            Action::ChangeDestination => {
                require_condition(has_running_server && state.store.has_ensemble != can_replicate)?;
                state.store.has_ensemble = can_replicate;
                self.record_write(state)?;
            }
            Action::CopyAndCommit(node) => {
                require_condition(state.copy.is_none() && state.phases[node] == Phase::Running)?;
                require_condition(can_replicate || !state.store.has_ensemble)?;
                state.copy = Some(state.store);
                state.is_committer_listed = state.store.listed_files[node].is_some();
                self.record_write(state)?;
            }
            Action::RestoreCopy => {
                require_condition(
                    state.phases == [Phase::Stopped; NODE_COUNT] && !state.is_restored,
                )?;
                (state.store, state.is_restored) = (state.copy?, true);
            }
        }
        Some(())
    }
}

impl Model for WitnessModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let files = [Some(1); NODE_COUNT];
        vec![State {
            store: Store { version: 1, listed_files: files, has_ensemble: true, is_vetoed: false },
            copy: None,
            is_restored: false,
            phases: [Phase::Running; NODE_COUNT],
            files,
            lost_disk_count: 0,
            is_committer_listed: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for create_action in
            [Stop, Start, ConfirmByPeer, ConfirmByWitnesses, EraseDisk, RestoreDisk]
        {
            actions.extend((0..NODE_COUNT).map(create_action));
        }
        actions.extend(SERVERS.map(CopyAndCommit));
        actions.extend([StoreList, ChangeDestination, RestoreCopy]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = *state;
        self.apply_action(&mut next_state, action)?;
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn uses_copy(state: &State) -> bool {
            state.is_restored && state.phases.contains(&Phase::Running)
        }
        vec![
            Property::<Self>::always(
                "a copy that lacks a listed server's commit is not used",
                |_, state| !(uses_copy(state) && state.is_committer_listed),
            ),
            Property::<Self>::always("no node uses a store that its file refutes", |_, state| {
                (0..NODE_COUNT).all(|node| {
                    state.phases[node] != Phase::Running
                        || state.files[node] <= Some(state.store.version)
                })
            }),
            Property::<Self>::always("intact nodes confirm the original store", |model, state| {
                let is_restart =
                    state.phases == [Phase::Waiting; NODE_COUNT] && state.lost_disk_count == 0;
                state.is_restored
                    || (!state.store.is_vetoed && (!is_restart || model.has_quorum(state)))
            }),
            Property::<Self>::sometimes(
                "log servers confirm a store without a page server",
                |model, state| {
                    model.has_quorum(state)
                        && SERVERS.iter().all(|&node| state.phases[node] == Phase::Stopped)
                },
            ),
            // No rule can prevent this: all listed witnesses stopped before the copy was made.
            Property::<Self>::sometimes(
                "a copy is used until an unlisted server vetoes it",
                |_, state| uses_copy(state) && state.store.is_vetoed,
            ),
        ]
    }
}
