//! The task that chooses the destination of the segments. The checkpointer makes the change.
//!
//! No choice here affects safety. It follows the controller's advice where that has a quorum, and
//! needs no controller to fall back to object storage or to return from it.

use std::{sync::Arc, time::Duration};

use pagestore_log_protocol::EnsembleRequest;
use tokio::{sync::watch, time::timeout};

use super::{Destination, ReplicationServices, compute_quorum_value, link::TICK_INTERVAL};
use crate::owner::shared::SharedState;

const ADVICE_INTERVAL: Duration = Duration::from_millis(500);

pub(in crate::owner) async fn run_placement(
    shared: Arc<SharedState>,
    services: ReplicationServices,
) {
    let (advice_sender, mut advice) = watch::channel(Destination::Store);
    let choose_destinations = async {
        loop {
            let desired = choose_destination(&shared, advice.borrow_and_update().clone());
            shared
                .desired_destination
                .send_if_modified(|current| std::mem::replace(current, desired) != *current);
            _ = timeout(TICK_INTERVAL, advice.changed()).await;
        }
    };
    tokio::select! {
        biased;
        () = shared.stopped.cancelled() => {}
        () = request_advice(&shared, &services, &advice_sender) => {}
        () = choose_destinations => {}
    }
}

async fn request_advice(
    shared: &SharedState,
    services: &ReplicationServices,
    advice: &watch::Sender<Destination>,
) {
    loop {
        let request = EnsembleRequest {
            log_id: shared.log_id,
            current: shared.get_current_destination().get_members().cloned(),
            suspected: shared.member_health.list_excluded_members(),
        };
        if let Ok(members) = services.ensembles.place_ensemble(request).await {
            advice.send_replace(Destination::from_members(members));
        }
        _ = timeout(ADVICE_INTERVAL, shared.member_health.new_failure.notified()).await;
    }
}

fn choose_destination(shared: &SharedState, advice: Destination) -> Destination {
    let (health, current) = (&shared.member_health, shared.get_current_destination());
    let excluded = health.list_excluded_members();
    let is_advice_usable = advice.get_members().is_none_or(|members| {
        // One process under two names would be a quorum by itself.
        let [first, second, third] = members.each_ref().map(|member| member.incarnation);
        let is_distinct = first != second && second != third && first != third;
        is_distinct
            && compute_quorum_value(members, |member| !excluded.contains(&member.incarnation))
    });
    let is_current_usable = current.get_members().is_some_and(|members| {
        compute_quorum_value(members, |member| !health.is_failing(member.incarnation))
    });
    match (is_advice_usable, is_current_usable) {
        (true, _) => advice,
        (false, true) => current,
        (false, false) => Destination::Store,
    }
}
