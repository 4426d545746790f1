//! Passes connections to the read loops, from the task that has accepted them or from another loop.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Wake, Waker},
};

use pagestore_node::AuthenticatedConnection;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
};

use super::{ReadLoop, wakeups::Signal};
use crate::{
    connection::{Connection, FailedConnection},
    state::ServerState,
};

/// A connection, with what its loop keeps for it.
#[repr(C)]
pub(super) struct Slot {
    pub signal: Arc<Signal>,
    /// Sets `signal`.
    pub waker: Waker,
    /// Whether the loop is going to run a slice of the connection.
    pub is_scheduled: bool,
    pub connection: Connection,
    /// Dropping it ends the task that has accepted the connection.
    pub failure: oneshot::Sender<Box<FailedConnection>>,
}

/// The read loops of one server, in the order of its reactors.
#[derive(Clone)]
pub(crate) struct ReadLoops(Arc<[mpsc::UnboundedSender<Box<Slot>>]>);

impl ReadLoops {
    /// Spawns a loop on each reactor of `server` into `tasks`. Ending a loop closes its connections.
    pub fn start_loops(server: &Arc<ServerState>, tasks: &mut JoinSet<()>) -> Self {
        let (senders, receivers): (Vec<_>, Vec<_>) =
            server.reactors.iter().map(|_| mpsc::unbounded_channel()).unzip();
        let loops = Self(senders.into());
        for (index, receiver) in receivers.into_iter().enumerate() {
            let task = ReadLoop::run_loop(server.clone(), loops.clone(), index, receiver);
            tasks.spawn_on(task, &server.reactors[index].runtime);
        }
        loops
    }

    /// Has a loop serve `connection` until the client closes it, it fails or it times out. Dropping the
    /// future closes it too.
    pub async fn serve_connection(
        self,
        server: Arc<ServerState>,
        connection: AuthenticatedConnection,
    ) {
        let reactor_index = connection.runtime_index;
        let metrics = server.request_metrics.get_reactor(reactor_index);
        let _open_connection = metrics.count_connection();
        let (signal, (failure, failure_receiver)) = (Arc::<Signal>::default(), oneshot::channel());
        let _cancellation = Cancellation(signal.clone());
        let slot = Box::new(Slot {
            waker: signal.clone().into(),
            signal,
            is_scheduled: false,
            connection: Connection::new(server, connection),
            failure,
        });
        self.send_slot(reactor_index, slot);
        if let Ok(connection) = failure_receiver.await {
            Box::pin(connection.report_error()).await;
        }
    }

    pub(super) fn send_slot(&self, reactor_index: usize, slot: Box<Slot>) {
        // The send fails only while the server stops, and then closes the connection.
        _ = self.0[reactor_index].send(slot);
    }
}

struct Cancellation(Arc<Signal>);

impl Drop for Cancellation {
    fn drop(&mut self) {
        // The signal orders this store before the slice that it causes.
        self.0.is_cancelled.store(true, Relaxed);
        self.0.wake_by_ref();
    }
}
