//! Writes segments to their destinations and decides up to which position the log is durable.
//!
//! Invariants:
//! - `durable_position` advances only to a position that every required destination has reached.
//! - A new destination is reported as ready once it is required. It has every segment that becomes
//!   durable afterwards. The header that names it must come with a checkpoint that started after that
//!   report, which covers all earlier segments.

use std::{sync::Arc, task::Context, time::Duration};

use bytes::Bytes;
use tokio::sync::oneshot;

use super::{
    Destination, LinkSet, RequiredDestinations, compute_quorum_value, member_writer::MemberWriter,
    store_writer::StoreWriter, tail::Tail,
};
use crate::owner::{
    senders::{DestinationStatus, TailSpace},
    shared::SharedState,
};

/// A segment and its copy.
const WRITES_PER_SEGMENT: usize = 2;

pub(in crate::owner) enum ReplicatorCommand {
    /// Starts to write to `destination` as well.
    PrepareChange { destination: Destination, ready: oneshot::Sender<()> },
    /// States the stored header, of which no CAS is in flight. It completes or cancels a change.
    ApplyHeader { destination: Destination, trim_position: u64 },
}

/// A destination that is not ready yet.
struct Candidate {
    destination: Destination,
    /// It becomes required at this position, so commits do not wait while it receives the tail.
    catch_up_position: u64,
    ready: oneshot::Sender<()>,
}

pub(in crate::owner) struct Replicator {
    shared: Arc<SharedState>,
    tail: Tail,
    durable_position: u64,
    required: RequiredDestinations,
    candidate: Option<Candidate>,
    store: Option<StoreWriter>,
    members: LinkSet<MemberWriter>,
}

impl Replicator {
    pub fn new(shared: Arc<SharedState>) -> Self {
        Self {
            tail: Tail::default(),
            durable_position: 0,
            required: RequiredDestinations::default(),
            candidate: None,
            store: Some(StoreWriter::new(&shared, 0)),
            members: LinkSet::default(),
            shared,
        }
    }

    pub fn get_next_position(&self) -> u64 {
        self.tail.get_end()
    }

    pub fn get_durable_position(&self) -> u64 {
        self.durable_position
    }

    pub fn get_destination_status(&self) -> DestinationStatus {
        let tail_bytes = self.tail.get_memory_bytes();
        let free_memory_bytes = self.shared.config.max_tail_bytes.saturating_sub(tail_bytes);
        let free_journal_bytes = self.required.current.get_members().map(|members| {
            compute_quorum_value(members, |member| {
                self.members.get_state(member).and_then(|it| it.free_bytes).unwrap_or(u64::MAX)
            })
        });
        DestinationStatus {
            store_queueing_delay: self.estimate_store_queueing_delay(),
            segment_write_time: (self.store.as_ref()).map_or(Duration::ZERO, |_| {
                self.shared.runtimes.segments.bucket.estimate_log_write_time(WRITES_PER_SEGMENT)
            }),
            is_store_failing: self.shared.store_check.is_failing(),
            tail_bytes,
            free_space: TailSpace {
                memory_bytes: free_memory_bytes,
                journal_bytes: free_journal_bytes.unwrap_or(u64::MAX),
            },
        }
    }

    /// Returns `None` if segments do not go to object storage.
    pub fn estimate_store_queueing_delay(&self) -> Option<Duration> {
        self.store.as_ref().map(StoreWriter::estimate_queueing_delay)
    }

    pub fn push_segment(&mut self, content: Bytes, run_count: usize) {
        self.tail.push_segment(content, run_count);
    }

    pub fn handle_command(&mut self, command: ReplicatorCommand) {
        match command {
            ReplicatorCommand::PrepareChange { destination, ready } => {
                let catch_up_position = self.durable_position;
                self.candidate = Some(Candidate { destination, catch_up_position, ready });
            }
            ReplicatorCommand::ApplyHeader { destination, trim_position } => {
                if trim_position > self.tail.get_first_position() {
                    let trimmed = self.tail.trim_segments(trim_position);
                    self.shared.runtimes.background.runtime.spawn(async move { drop(trimmed) });
                }
                self.candidate = None;
                self.set_required(RequiredDestinations { current: destination, next: None });
            }
        }
        let candidate = self.candidate.as_ref().map(|candidate| &candidate.destination);
        let mut destinations = self.required.iter().chain(candidate);
        self.members.set_members(&self.shared, destinations.clone());
        let create_store_writer = || StoreWriter::new(&self.shared, self.durable_position);
        self.store = (destinations.any(|destination| *destination == Destination::Store))
            .then(|| self.store.take().unwrap_or_else(create_store_writer));
    }

    /// Does all I/O that needs no waiting. The task is woken when there is more.
    pub fn poll_destinations(&mut self, context: &mut Context<'_>) {
        let (shared, tail) = (&self.shared, &self.tail);
        if let Some(store) = &mut self.store {
            store.poll_writes(context, shared, tail);
        }
        let has_ticked = self.members.take_tick(context);
        for (link, writer) in &mut self.members.links {
            if has_ticked {
                link.record_tick(shared, writer.is_waiting(tail));
            }
            writer.poll_link(context, shared, link, tail);
        }
        if has_ticked {
            self.report_slow_members();
        }
        self.advance_change();
        let ends = self.required.iter().map(|destination| self.get_end(destination));
        self.durable_position = self.durable_position.max(ends.min().flatten().unwrap_or(0));
    }

    fn report_slow_members(&mut self) {
        let (links, health) = (&mut self.members.links, &self.shared.member_health);
        let latencies = links.iter().filter_map(|(_, writer)| writer.latency.get_latency());
        let Some(lowest_latency) = latencies.min() else { return };
        let members = Vec::from_iter(links.iter().map(|(link, _)| link.member.incarnation));
        for (link, writer) in links {
            let (member, suspects) = (&link.member, health.list_excluded_members());
            let has_suspected_peer = suspects
                .iter()
                .any(|suspect| *suspect != member.incarnation && members.contains(suspect));
            if writer.latency.record_tick(lowest_latency, has_suspected_peer) {
                if !suspects.contains(&member.incarnation) {
                    let (id, latency) =
                        (&member.id, writer.latency.get_latency().unwrap_or_default());
                    tracing::warn!(%id, ?latency, ?lowest_latency, "a log server is much slower than its peers");
                }
                health.report_slowness(member.incarnation);
            }
        }
    }

    fn advance_change(&mut self) {
        let has_caught_up = self.candidate.as_ref().is_some_and(|candidate| {
            self.get_end(&candidate.destination) >= Some(candidate.catch_up_position)
        });
        if let Some(Candidate { destination, ready, .. }) =
            self.candidate.take_if(|_| has_caught_up)
        {
            let current = self.required.current.clone();
            self.set_required(RequiredDestinations { current, next: Some(destination) });
            _ = ready.send(());
        }
    }

    fn set_required(&mut self, required: RequiredDestinations) {
        self.shared.required_destinations.send_replace(required.clone());
        self.required = required;
    }

    /// Returns the position below which `destination` has every segment, if it has opened the log.
    fn get_end(&self, destination: &Destination) -> Option<u64> {
        match destination {
            Destination::Store => self.store.as_ref().map(StoreWriter::get_stored_end),
            Destination::Ensemble(members) => {
                compute_quorum_value(members, |member| self.members.get_state(member)?.synced_end)
            }
        }
    }
}
