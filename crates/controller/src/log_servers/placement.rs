//! Chooses the members of one ensemble. It is a pure function, so equal input gives equal advice.
//!
//! Two members never share a zone, even if that leaves a faulty member in the ensemble: they would
//! form a quorum, and the loss of their zone would lose acknowledged commits. A member whose process
//! is not registered with this controller may be in any zone, so no log server is added beside it.

use pagestore_types::{ENSEMBLE_SIZE, EnsembleMembers, LogMember, QUORUM_SIZE, Zone};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MemberCondition {
    Healthy,
    /// It is replaced if there is a spare. Two working members are faster than object storage.
    Faulty,
    /// It leaves the ensemble in any case.
    Draining,
}

pub(super) struct CurrentMember<'a> {
    pub member: &'a LogMember,
    /// `None` if it is unknown.
    pub zone: Option<&'a Zone>,
    pub condition: MemberCondition,
}

/// A log server that can take the log. It may be a member already.
pub(super) struct Candidate<'a> {
    pub member: &'a LogMember,
    pub zone: &'a Zone,
    /// The number of other logs that it has.
    pub log_count: usize,
    pub was_suspected: bool,
}

#[derive(Clone, Default)]
struct Selection<'a>(Vec<(&'a LogMember, Option<&'a Zone>)>);

impl<'a> Selection<'a> {
    /// Adds `member` unless the selection is complete or has its id or zone.
    fn try_add_member(&mut self, member: &'a LogMember, zone: Option<&'a Zone>) -> bool {
        let is_allowed = self.0.len() < ENSEMBLE_SIZE
            && (self.0.iter()).all(|&(selected, selected_zone)| {
                let shares_zone = (zone.zip(selected_zone)).is_some_and(|(zone, other)| {
                    zone.as_str().eq_ignore_ascii_case(other.as_str())
                });
                selected.id != member.id && !shares_zone
            });
        self.0.extend(is_allowed.then_some((member, zone)));
        is_allowed
    }

    /// Returns the selection with one member replaced by a less loaded one, if there is any.
    /// `candidates` are sorted by load.
    fn find_better_balance(&self, candidates: &[Candidate<'a>]) -> Option<Self> {
        candidates.iter().rev().find_map(|loaded| {
            let index = self.0.iter().position(|(member, _)| *member == loaded.member)?;
            let mut selection = self.clone();
            selection.0.remove(index);
            (candidates.iter())
                .filter(|spare| spare.log_count < loaded.log_count && !spare.was_suspected)
                .any(|spare| selection.try_add_member(spare.member, Some(spare.zone)))
                .then_some(selection)
        })
    }
}

/// Returns the members that the log should have, or `None` for object storage.
pub(super) fn choose_members(
    mut current: Vec<CurrentMember<'_>>,
    candidates: Vec<Candidate<'_>>,
) -> Option<EnsembleMembers> {
    if current.iter().all(|current| current.zone.is_some()) {
        return select_members(&current, candidates);
    }
    let unchanged = select_members(&current, Vec::new());
    if unchanged.is_some() && current.iter().all(|it| it.condition == MemberCondition::Healthy) {
        return unchanged;
    }
    current.retain(|current| current.zone.is_some());
    select_members(&current, candidates).or(unchanged)
}

fn select_members(
    current: &[CurrentMember<'_>],
    mut candidates: Vec<Candidate<'_>>,
) -> Option<EnsembleMembers> {
    let list_members =
        |condition| current.iter().filter(move |current| current.condition == condition);
    candidates.sort_by_key(|candidate| (candidate.was_suspected, candidate.log_count));
    let mut selection = Selection::default();
    for healthy in list_members(MemberCondition::Healthy) {
        selection.try_add_member(healthy.member, healthy.zone);
    }
    if selection.0.len() == ENSEMBLE_SIZE {
        selection = selection.find_better_balance(&candidates).unwrap_or(selection);
    }
    for candidate in &candidates {
        selection.try_add_member(candidate.member, Some(candidate.zone));
    }
    if selection.0.len() >= QUORUM_SIZE {
        for faulty in list_members(MemberCondition::Faulty) {
            selection.try_add_member(faulty.member, faulty.zone);
        }
    }
    let mut members: Vec<_> = selection.0.into_iter().map(|(member, _)| member.clone()).collect();
    // An unchanged ensemble must compare equal.
    members.sort_by_key(|member| current.iter().position(|current| current.member == member));
    members.try_into().ok()
}
