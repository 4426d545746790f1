//! What a delayed request must not change after a later one has.

use pagestore_types::{DatabaseId, DatabaseName, ServerId};

/// The argument of [`Fence::record_change`](pagestore_protocol::Fence::record_change).
#[derive(Hash)]
pub(crate) enum Setting<'a> {
    /// Which database has the name, if any.
    Binding(&'a DatabaseName),
    Name(DatabaseId),
    /// A deletion counts as a change of it.
    Protection(DatabaseId),
    Pin(DatabaseId),
    Placement(DatabaseId),
    ServerState(&'a ServerId),
    LogServerState(&'a ServerId),
    PrefixToken(u64),
    Rebalancing,
    Defaults,
}
