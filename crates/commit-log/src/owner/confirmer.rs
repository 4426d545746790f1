//! Confirms that a log is still open, with one header read for all concurrent callers.
//!
//! Invariant: a caller receives only the result of a read that started after its call. Ownership
//! moves only after the header has left `open`, so such a read proves that the caller's state was
//! current when the call began.

use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};

use super::shared::SharedState;
use crate::{LogClosed, LogError, retry::AdaptiveHedge};

/// Further callers wait for capacity in the queue.
const MAX_QUEUED_REQUESTS: usize = 65_536;

/// A header read that takes this multiple of the median latency is sent a second time.
const HEDGE_FACTOR: f64 = 2.0;

type Reply = oneshot::Sender<Result<(), LogError>>;

pub(super) struct Confirmer {
    requests: mpsc::Sender<Reply>,
}

impl Confirmer {
    /// Also returns the task that sends the reads.
    pub fn new(shared: Arc<SharedState>) -> (Self, impl Future<Output = ()>) {
        let (requests, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let task = async move {
            shared.stopped.run_until_cancelled(serve_requests(&shared, receiver)).await;
        };
        (Self { requests }, task)
    }

    pub async fn confirm_ownership(&self) -> Result<(), LogError> {
        let (reply, result) = oneshot::channel();
        self.requests.send(reply).await.map_err(|_| LogClosed)?;
        result.await.map_err(|_| LogClosed)?
    }
}

async fn serve_requests(shared: &SharedState, mut requests: mpsc::Receiver<Reply>) {
    let (mut replies, mut hedge) = (Vec::new(), AdaptiveHedge::new(Some(HEDGE_FACTOR)));
    while requests.recv_many(&mut replies, MAX_QUEUED_REQUESTS).await > 0 {
        let result = hedge.hedge.run_request(|| shared.ensure_header_open()).await;
        hedge.record_latency(&result);
        for reply in replies.drain(..) {
            _ = reply.send(result.value.clone());
        }
    }
}
