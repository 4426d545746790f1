//! A model of the lease of a volume's instances: they fence each other, rewinds restore old instance
//! records, replies are delayed, and the supervisor and the guard stall or are killed.
//!
//! Time advances in ticks. A watchdog that runs, and the exit of a killed process, take less than one.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{CheckReport, check_model, require_condition};

const LEASE_TICKS: u8 = 1;
/// The lease and its margin. Ages saturate at this value.
const WAIT_TICKS: u8 = 2;
const MAX_EPOCH_GAP: u8 = 2;
const FIRST_EPOCH: u8 = 1;

/// Each mutation removes one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    SkipWait,
    WaitWithoutMargin,
    /// The lease starts at the reply instead of the request.
    RenewFromReply,
    RenewWithoutEpochCheck,
    FenceUnconditionally,
    StartWithoutRecord,
    StartWithoutLease,
    StoreEndRecordBeforeExit,
    IgnorePreviousLsn,
    IgnoreDatabaseHash,
    AcceptLargerEpochGap,
    RewindWithoutWait,
    OmitSupervisorWatchdog,
    OmitGuardWatchdog,
    /// The command's processes survive the guard.
    OmitExitKill,
    /// A released lock counts as an end while the guard is still exiting.
    IgnoreTracerState,
    /// This removes an assumption instead: the machine is suspended, so that neither watchdog runs.
    SuspendMachine,
}

/// The numbers are indexes of instances.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Tick,
    AdvancePhase(usize),
    AdvanceRenewal(usize),
    EnforceDeadline(usize),
    /// A commit that leaves the instance record unchanged.
    CommitChange(usize),
    EndCommand(usize),
    SetHealth(usize, Health),
    OpenRewindEpoch,
    CommitRewind(Option<Record>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    epoch: u8,
    /// `None` after a clean end.
    instance_index: Option<usize>,
    /// Whether a branch has inherited the record.
    is_from_other_database: bool,
}

/// The state of an instance's supervisor and guard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Health {
    #[default]
    Healthy,
    SupervisorStalled,
    GuardStalled,
    BothStalled,
    /// Both have been killed, and have released the lock.
    Exiting,
    Exited,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Idle,
    Fencing {
        previous_epoch: u8,
    },
    ReadingRecords {
        previous_epoch: u8,
    },
    Waiting {
        predecessor_index: Option<usize>,
        wait_ticks: u8,
    },
    StoringRecord,
    Starting,
    Supervising,
    Finished,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum CommandState {
    #[default]
    NotStarted,
    Running,
    Paused,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Renewal {
    age_ticks: u8,
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Instance {
    phase: Phase,
    health: Health,
    command: CommandState,
    epoch: u8,
    /// The time since the start of the last request that has confirmed `epoch`.
    lease_age_ticks: u8,
    renewal: Option<Renewal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    epoch: u8,
    /// The records at the last two LSNs, or `None` while the volume has no commit of its own.
    last_records: Option<[Option<Record>; 2]>,
    /// The records at all LSNs.
    record_history: BTreeSet<Option<Record>>,
    instances: Vec<Instance>,
    rewind_count: u8,
    rewind_epoch: Option<u8>,
    /// The epoch of the last rewind, and how long it has waited for the lease. It may return at `WAIT_TICKS`.
    rewind_wait: (u8, u8),
}

#[derive(Clone, Copy, Debug)]
pub struct VolumeLeaseModel {
    pub instance_count: usize,
    pub rewind_count: u8,
    /// Only this many instances, in the order of their starts, stall, are killed and renew their lease.
    pub faulty_instance_count: usize,
    pub mutation: Option<Mutation>,
}

impl State {
    fn get_latest_record(&self) -> Option<Record> {
        self.last_records.map_or(*self.record_history.first()?, |records| records[1])
    }

    fn commit_record(&mut self, epoch: u8, record: Option<Record>) -> Option<()> {
        require_condition(epoch == self.epoch)?;
        self.last_records = Some([self.get_latest_record(), record]);
        self.record_history.insert(record);
        Some(())
    }

    /// Returns whether an instance with a command in `command` state has a successor that has started.
    fn has_superseded_command(&self, command: CommandState) -> bool {
        let started = self.instances.iter().filter(|it| it.command != CommandState::NotStarted);
        let last_epoch = started.map(|instance| instance.epoch).max();
        self.instances.iter().any(|it| it.command == command && Some(it.epoch) < last_epoch)
    }
}

impl VolumeLeaseModel {
    /// Explores every state, or until the first violation.
    pub fn check(self, thread_count: usize) -> CheckReport<Action> {
        check_model(self, thread_count)
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn has_watchdog(&self, health: Health) -> bool {
        match health {
            Health::Healthy => true,
            Health::SupervisorStalled => !self.has_mutation(Mutation::OmitGuardWatchdog),
            Health::GuardStalled => !self.has_mutation(Mutation::OmitSupervisorWatchdog),
            Health::BothStalled | Health::Exiting | Health::Exited => false,
        }
    }

    fn find_predecessor(&self, state: &State, previous_epoch: u8) -> Phase {
        let Some(records) = state.last_records else { return Phase::StoringRecord };
        let max_gap = MAX_EPOCH_GAP + u8::from(self.has_mutation(Mutation::AcceptLargerEpochGap));
        let record = (records.into_iter())
            .skip(self.has_mutation(Mutation::IgnorePreviousLsn).into())
            .flatten()
            .filter(|it| {
                !it.is_from_other_database || self.has_mutation(Mutation::IgnoreDatabaseHash)
            })
            .max_by_key(|record| record.epoch)
            .filter(|record| previous_epoch.wrapping_sub(record.epoch) <= max_gap);
        match record.map(|record| record.instance_index) {
            Some(None) => Phase::StoringRecord,
            index => Phase::Waiting { predecessor_index: index.flatten(), wait_ticks: 0 },
        }
    }

    fn is_wait_over(&self, predecessor: Option<Instance>, wait_ticks: u8) -> bool {
        let min_ticks = match self.mutation {
            Some(Mutation::SkipWait) => 0,
            Some(Mutation::WaitWithoutMargin) => LEASE_TICKS,
            _ => WAIT_TICKS,
        };
        wait_ticks >= min_ticks
            || predecessor.is_some_and(|it| {
                it.health == Health::Exited
                    || it.health == Health::Exiting
                        && self.has_mutation(Mutation::IgnoreTracerState)
            })
    }

    fn advance_phase(&self, state: &mut State, index: usize) -> Option<()> {
        let mut instance = state.instances[index];
        let epoch = instance.epoch;
        let create_record =
            |instance_index| Some(Record { epoch, instance_index, is_from_other_database: false });
        instance.phase = match instance.phase {
            Phase::Idle => {
                require_condition(
                    state.instances[..index].iter().all(|it| it.phase != Phase::Idle),
                )?;
                Phase::Fencing { previous_epoch: state.epoch }
            }
            Phase::Fencing { previous_epoch }
                if previous_epoch == state.epoch
                    || self.has_mutation(Mutation::FenceUnconditionally) =>
            {
                state.epoch += 1;
                instance.epoch = state.epoch;
                Phase::ReadingRecords { previous_epoch }
            }
            Phase::Fencing { .. } => Phase::Fencing { previous_epoch: state.epoch },
            Phase::ReadingRecords { previous_epoch } => {
                require_condition(epoch == state.epoch)?;
                self.find_predecessor(state, previous_epoch)
            }
            Phase::Waiting { predecessor_index, wait_ticks } => {
                let predecessor = predecessor_index.map(|index| state.instances[index]);
                require_condition(self.is_wait_over(predecessor, wait_ticks))?;
                Phase::StoringRecord
            }
            Phase::StoringRecord if self.has_mutation(Mutation::StartWithoutRecord) => {
                require_condition(epoch == state.epoch)?;
                Phase::Starting
            }
            Phase::StoringRecord => {
                state.commit_record(epoch, create_record(Some(index)))?;
                Phase::Starting
            }
            Phase::Starting => {
                let may_run = instance.lease_age_ticks < LEASE_TICKS
                    || self.has_mutation(Mutation::StartWithoutLease);
                instance.command =
                    if may_run { CommandState::Running } else { CommandState::Paused };
                Phase::Supervising
            }
            Phase::Supervising => {
                require_condition(
                    instance.command == CommandState::Ended
                        || self.has_mutation(Mutation::StoreEndRecordBeforeExit),
                )?;
                state.commit_record(epoch, create_record(None))?;
                Phase::Finished
            }
            Phase::Finished => return None,
        };
        state.instances[index] = instance;
        Some(())
    }

    fn advance_renewal(&self, instance: &mut Instance, current_epoch: u8) -> Option<()> {
        require_condition(matches!(
            instance.command,
            CommandState::Running | CommandState::Paused
        ))?;
        instance.renewal = match instance.renewal {
            None => Some(Renewal { age_ticks: 0, is_confirmed: false }),
            Some(Renewal { age_ticks, is_confirmed: false }) => {
                let is_confirmed = instance.epoch == current_epoch
                    || self.has_mutation(Mutation::RenewWithoutEpochCheck);
                Some(Renewal { age_ticks, is_confirmed })
            }
            Some(Renewal { age_ticks, is_confirmed: true }) => {
                let is_from_reply = self.has_mutation(Mutation::RenewFromReply);
                instance.lease_age_ticks = if is_from_reply { 0 } else { age_ticks };
                None
            }
        };
        Some(())
    }

    fn advance_time(&self, instance: &mut Instance) -> Option<()> {
        let is_pause_due = instance.command == CommandState::Running
            && instance.lease_age_ticks >= LEASE_TICKS
            && self.has_watchdog(instance.health);
        require_condition(!is_pause_due && instance.health != Health::Exiting)?;
        let increment_age = |ticks: &mut u8| *ticks = WAIT_TICKS.min(*ticks + 1);
        match &mut instance.phase {
            Phase::Waiting { wait_ticks, .. } => increment_age(wait_ticks),
            Phase::Starting | Phase::Supervising if instance.command != CommandState::Ended => {
                increment_age(&mut instance.lease_age_ticks);
            }
            _ => {}
        }
        instance.renewal.iter_mut().for_each(|renewal| increment_age(&mut renewal.age_ticks));
        Some(())
    }

    fn set_health(&self, instance: &mut Instance, health: Health) -> Option<()> {
        require_condition(instance.phase == Phase::Supervising)?;
        require_condition(match (instance.health, health) {
            (Health::Exited, _) => false,
            (Health::Exiting, _) | (_, Health::Exited) => {
                (instance.health, health) == (Health::Exiting, Health::Exited)
            }
            (_, Health::BothStalled) => self.has_mutation(Mutation::SuspendMachine),
            _ => true,
        })?;
        instance.health = health;
        if health == Health::Exited && !self.has_mutation(Mutation::OmitExitKill) {
            end_command(instance);
        }
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        if let Action::AdvancePhase(index)
        | Action::AdvanceRenewal(index)
        | Action::CommitChange(index) = action
        {
            require_condition(matches!(
                state.instances[index].health,
                Health::Healthy | Health::GuardStalled
            ))?;
        }
        match action {
            Action::Tick => {
                state.instances.iter_mut().try_for_each(|it| self.advance_time(it))?;
                state.rewind_wait.1 = WAIT_TICKS.min(state.rewind_wait.1 + 1);
            }
            Action::AdvancePhase(index) => self.advance_phase(state, index)?,
            Action::AdvanceRenewal(index) => {
                self.advance_renewal(&mut state.instances[index], state.epoch)?
            }
            Action::EnforceDeadline(index) => {
                let instance = &mut state.instances[index];
                require_condition(self.has_watchdog(instance.health))?;
                instance.command = match (instance.command, instance.lease_age_ticks < LEASE_TICKS)
                {
                    (CommandState::Running, false) => CommandState::Paused,
                    (CommandState::Paused, true) => CommandState::Running,
                    _ => return None,
                };
            }
            Action::CommitChange(index) => {
                let Instance { phase, epoch, .. } = state.instances[index];
                require_condition(!matches!(
                    phase,
                    Phase::ReadingRecords { .. } | Phase::Finished
                ))?;
                state.commit_record(epoch, state.get_latest_record())?;
            }
            Action::EndCommand(index) => {
                require_condition(state.instances[index].command == CommandState::Running)?;
                end_command(&mut state.instances[index]);
            }
            Action::SetHealth(index, health) => {
                self.set_health(&mut state.instances[index], health)?
            }
            Action::OpenRewindEpoch => {
                require_condition(state.rewind_count < self.rewind_count)?;
                let needs_wait = self.find_predecessor(state, state.epoch) != Phase::StoringRecord
                    && !self.has_mutation(Mutation::RewindWithoutWait);
                state.rewind_wait = (state.epoch + 1, if needs_wait { 0 } else { WAIT_TICKS });
                (state.epoch, state.rewind_count) = (state.epoch + 1, state.rewind_count + 1);
                state.rewind_epoch = Some(state.epoch);
            }
            Action::CommitRewind(record) => {
                let epoch = state.rewind_epoch.take()?;
                state.commit_record(epoch, record)?;
            }
        }
        Some(())
    }
}

fn end_command(instance: &mut Instance) {
    (instance.command, instance.lease_age_ticks, instance.renewal) = (CommandState::Ended, 0, None);
}

impl Model for VolumeLeaseModel {
    type State = State;
    type Action = Action;

    /// A new volume, one after a clean end, and a branch of a volume with a higher epoch.
    fn init_states(&self) -> Vec<State> {
        let own_record =
            Record { epoch: FIRST_EPOCH, instance_index: None, is_from_other_database: false };
        let inherited_record =
            Record { epoch: FIRST_EPOCH + 2, is_from_other_database: true, ..own_record };
        let create_state = |record: Option<Record>| State {
            epoch: FIRST_EPOCH,
            last_records: (record == Some(own_record)).then_some([record; 2]),
            record_history: [record].into(),
            instances: vec![Instance::default(); self.instance_count],
            rewind_count: 0,
            rewind_epoch: None,
            rewind_wait: (0, WAIT_TICKS),
        };
        [None, Some(own_record), Some(inherited_record)].map(create_state).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use {Action::*, Health::*};
        for create_action in [AdvancePhase, EnforceDeadline, CommitChange, EndCommand] {
            actions.extend((0..self.instance_count).map(create_action));
        }
        for index in 0..self.faulty_instance_count {
            let healths = [Healthy, SupervisorStalled, GuardStalled, BothStalled, Exiting, Exited];
            actions.extend(healths.map(|health| SetHealth(index, health)));
            actions.push(AdvanceRenewal(index));
        }
        actions.extend(state.record_history.iter().copied().map(CommitRewind));
        actions.extend([Tick, OpenRewindEpoch]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        self.apply_action(&mut next_state, action)?;
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no command runs once a successor has started", |_, state| {
                !state.has_superseded_command(CommandState::Running)
            }),
            Property::<Self>::always(
                "no earlier command runs once a rewind has returned",
                |_, state| {
                    let (epoch, wait_ticks) = state.rewind_wait;
                    let is_stale =
                        |it: &Instance| it.command == CommandState::Running && it.epoch < epoch;
                    wait_ticks < WAIT_TICKS || !state.instances.iter().any(is_stale)
                },
            ),
            Property::<Self>::sometimes(
                "a successor starts beside a paused command",
                |_, state| state.has_superseded_command(CommandState::Paused),
            ),
            Property::<Self>::sometimes("a successor starts after a kill", |_, state| {
                state.instances[0].health == Health::Exited
                    && state.has_superseded_command(CommandState::Ended)
            }),
        ]
    }
}
