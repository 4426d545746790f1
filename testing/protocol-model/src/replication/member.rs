//! A log server: appends, trims and restarts.

use super::{
    Mutation::*,
    ReplicationModel, require_condition,
    state::{Destination, LogServer, MAX_INCARNATION_COUNT, Phase, PositionSet, State},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberAction {
    AcceptAppend,
    SyncAppend,
    ReadHeader,
    /// It cannot read the header, and continues at the first position that the owner still has.
    SkipToOwnerPosition,
    /// Also a power loss: the unsynced append is gone.
    Restart,
    RestartWithEmptyDisk,
    /// The disk has only the positions below this one.
    RestartWithOldDisk(u8),
}

impl MemberAction {
    pub(super) const ALL: [Self; 8] = [
        Self::AcceptAppend,
        Self::SyncAppend,
        Self::ReadHeader,
        Self::SkipToOwnerPosition,
        Self::Restart,
        Self::RestartWithEmptyDisk,
        Self::RestartWithOldDisk(0),
        Self::RestartWithOldDisk(1),
    ];
}

impl LogServer {
    fn send_acknowledgement(&mut self, end: u8) {
        let acknowledged_end = &mut self.acknowledged_ends[usize::from(self.incarnation)];
        *acknowledged_end = end.max(*acknowledged_end);
    }
}

impl ReplicationModel {
    pub(super) fn apply_member_action(
        &self,
        state: &mut State,
        index: usize,
        action: MemberAction,
    ) -> Option<()> {
        let (server, remaining) = (&mut state.log_servers[index], &mut state.remaining);
        match action {
            MemberAction::AcceptAppend => {
                // The owner sends nothing to an incarnation that no header can name.
                require_condition(server.incarnation == 0 || self.bounds.header_write_count > 0)?;
                require_condition(!server.is_fenced && server.unsynced_position.is_none())?;
                require_condition(server.next_position < self.bounds.segment_count)?;
                server.unsynced_position = Some(server.next_position);
                server.next_position += 1;
                if self.has_mutation(AcknowledgeBeforeSync) {
                    server.send_acknowledgement(server.next_position);
                }
            }
            MemberAction::SyncAppend => {
                let position = server.unsynced_position.take()?;
                server.disk.insert(position);
                if !server.is_fenced || self.has_mutation(AcknowledgeAfterFence) {
                    server.send_acknowledgement(position + 1);
                }
            }
            MemberAction::ReadHeader => self.apply_header(state, index),
            MemberAction::SkipToOwnerPosition => {
                let position = match self.has_mutation(SkipUntrimmedSegments) {
                    true => state.owner.acknowledged_end,
                    false => state.owner.header.trim_position,
                };
                require_condition(!server.is_fenced && server.next_position < position)?;
                server.next_position = position;
                server.send_acknowledgement(position);
            }
            MemberAction::Restart => self.restart_server(state, index)?,
            MemberAction::RestartWithEmptyDisk => {
                remaining.empty_disk_count = remaining.empty_disk_count.checked_sub(1)?;
                server.disk = PositionSet::default();
                if !self.has_mutation(MistakeDamageForTornWrite) {
                    server.disk_incarnation = server.incarnation + 1;
                }
                self.restart_server(state, index)?;
            }
            MemberAction::RestartWithOldDisk(end) => {
                remaining.old_disk_count = remaining.old_disk_count.checked_sub(1)?;
                server.disk.remove_range(end..self.bounds.segment_count);
                self.restart_server(state, index)?;
            }
        }
        Some(())
    }

    fn apply_header(&self, state: &mut State, index: usize) {
        let unstored =
            state.owner.pending_header.filter(|_| self.has_mutation(TrimToUnstoredHeader));
        let trim_position = unstored.unwrap_or(state.header).trim_position;
        let is_named = matches!(state.header.destination, Destination::Ensemble(members)
            if members.iter().any(|name| usize::from(name.index) == index));
        let (is_fenced, deletes_log) = match state.header.phase {
            Phase::Open => (false, !is_named && self.has_mutation(DeleteWhileUnnamed)),
            Phase::Sealing => (true, self.has_mutation(DeleteWhileSealing)),
            Phase::Sealed { .. } => (!self.has_mutation(ForgetFenceAfterSeal), true),
        };
        let server = &mut state.log_servers[index];
        server.is_fenced = is_fenced;
        server
            .disk
            .remove_range(0..if deletes_log { self.bounds.segment_count } else { trim_position });
        // A member that lags behind skips the trimmed segments.
        server.next_position = server.next_position.max(trim_position);
        if !is_fenced {
            server.send_acknowledgement(trim_position);
        }
    }

    fn restart_server(&self, state: &mut State, index: usize) -> Option<()> {
        state.remaining.restart_count = state.remaining.restart_count.checked_sub(1)?;
        let server = &mut state.log_servers[index];
        server.incarnation += u8::from(!self.has_mutation(ReuseIncarnation));
        (server.is_fenced, server.next_position, server.unsynced_position) = (false, 0, None);
        require_condition(usize::from(server.incarnation) < MAX_INCARNATION_COUNT)
    }
}
