//! Lets the engine keep layer files open with the descriptors that connections do not use. A read
//! that has to open its file costs two thread switches more.

use std::{sync::Arc, time::Duration};

use crate::state::ServerState;

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

/// Lends half of the unused descriptors, which leaves the rest for a burst. It never returns.
pub(crate) async fn lend_unused_descriptors(server: Arc<ServerState>) {
    loop {
        let connection_count = server.request_metrics.sum_counters(|it| &it.connection_count);
        let unused_count =
            server.settings.max_connections.saturating_sub(connection_count as usize);
        server.engine.set_extra_descriptor_count(unused_count / 2);
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}
