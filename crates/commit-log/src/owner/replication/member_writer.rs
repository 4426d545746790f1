//! Sends the tail to one log server, from wherever that server stands.

use std::task::{Context, Poll};

use pagestore_log_protocol::{MemberRequest, MemberResponse};

use super::{LinkEvent, MemberLink, sync_latency::SyncLatency, tail::Tail};
use crate::owner::shared::SharedState;

/// A slow member is sent the rest from the tail later, so it costs no more memory than this.
const MAX_QUEUED_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct MemberWriter {
    /// `None` until the member has answered `Open` on the current connection.
    next_position: Option<u64>,
    /// The member has synced every untrimmed segment below this position.
    pub synced_end: Option<u64>,
    /// Whether `WatchSpace` has been sent on the current connection.
    is_watching_space: bool,
    /// The space in the member's journal, if it has reported that.
    pub free_bytes: Option<u64>,
    pub latency: SyncLatency,
}

impl MemberWriter {
    pub fn is_waiting(&self, tail: &Tail) -> bool {
        self.synced_end < Some(tail.get_end())
    }

    /// Sends and receives what it can without waiting.
    pub fn poll_link(
        &mut self,
        context: &mut Context<'_>,
        shared: &SharedState,
        link: &mut MemberLink,
        tail: &Tail,
    ) {
        loop {
            let is_queue_full = self.queue_segments(link, tail);
            match link.poll_event(context, shared) {
                Poll::Ready(event) => self.handle_event(event, shared, link, tail),
                Poll::Pending => {
                    // The socket wakes the task only if it has refused bytes. A member that catches
                    // up continues at the next poll, so that the other members are not delayed.
                    let queued_bytes = link.get_connection().map(|next| next.get_queued_bytes());
                    if is_queue_full && queued_bytes == Some(0) {
                        context.waker().wake_by_ref();
                    }
                    // What a restarted member had synced must not count for a new ensemble.
                    self.synced_end.take_if(|_| link.has_restarted());
                    if let Some(synced_end) = self.synced_end {
                        self.latency.record_positions(synced_end, tail.get_end());
                    }
                    return;
                }
            }
        }
    }

    /// Returns whether segments remain because the queue is full.
    fn queue_segments(&mut self, link: &mut MemberLink, tail: &Tail) -> bool {
        if let Some(position) = self.next_position.take_if(|next| *next < tail.get_first_position())
        {
            link.close_connection(format!("position {position} was trimmed before it was sent"));
        }
        let (Some(position), Some(connection)) = (&mut self.next_position, link.get_connection())
        else {
            return false;
        };
        if !self.is_watching_space {
            self.is_watching_space = true;
            connection.push_request(&MemberRequest::WatchSpace);
        }
        while let Some(content) = tail.get_segment(*position) {
            if connection.get_queued_bytes() >= MAX_QUEUED_BYTES {
                return true;
            }
            connection.push_request(&MemberRequest::Append { position: *position, content });
            *position += 1;
        }
        false
    }

    fn handle_event(
        &mut self,
        event: LinkEvent,
        shared: &SharedState,
        link: &mut MemberLink,
        tail: &Tail,
    ) {
        match event {
            LinkEvent::Connected => {
                (self.next_position, self.is_watching_space) = (None, false);
                let request = MemberRequest::Open {
                    log_id: shared.log_id,
                    incarnation: link.member.incarnation,
                    first_position: tail.get_first_position(),
                };
                link.get_connection().expect("the link has just connected").push_request(&request);
            }
            LinkEvent::Response(MemberResponse::Opened { next_position })
                if next_position <= tail.get_end() =>
            {
                self.next_position = Some(next_position);
            }
            LinkEvent::Response(MemberResponse::Synced { end }) if end <= tail.get_end() => {
                if self.synced_end.replace(end) < Some(end) {
                    link.record_progress();
                }
            }
            LinkEvent::Response(MemberResponse::Space { free_bytes }) => {
                self.free_bytes = Some(free_bytes);
            }
            LinkEvent::Response(response) => link.close_connection(format!(
                "unexpected response {response:?} for a log that ends at position {}",
                tail.get_end()
            )),
        }
    }
}
