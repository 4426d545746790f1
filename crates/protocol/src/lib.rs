//! The binary protocol that clients and nodes speak. `docs/reference/protocol.md` is its specification.
//!
//! A client uses [`Connection`]. A node calls [`detect_protocol`] and [`accept_handshake`], and
//! then either [`serve_requests`] or its own loop over [`FrameReader`] and [`FrameWriter`].

mod access;
mod calls;
mod connection;
pub mod control;
mod controller_link;
mod detection;
mod endpoint;
mod fencing;
mod frame;
mod frame_reader;
mod frame_writer;
mod handshake;
mod node_url;
mod request;
mod response;
mod service;
mod shared_secret;
mod store_binding;
mod store_locations;
mod tenant_budget;
mod token;

pub use access::{Access, DatabaseGrant, MAX_TOKEN_GENERATION, Permission, Principal, Tenant};
pub use calls::{
    CallHeader, CallKey, CompletedCalls, compute_call_digest, compute_exact_call_digest,
};
pub use connection::{
    AtomicTime, CONNECT_TIMEOUT, Connection, Peer, PendingResponse, is_silence_error,
};
pub use controller_link::{CallFailure, ClusterIdentity, ControllerLink};
pub use detection::{DetectedProtocol, detect_protocol};
pub use endpoint::{Connector, Endpoint, ExchangedToken};
pub use fencing::{ChangeSequencer, Fence, FencingNumber};
pub use frame::{Frame, MAX_REQUEST_FRAME_BYTES, MAX_RESPONSE_FRAME_BYTES, RequestId};
pub use frame_reader::FrameReader;
pub use frame_writer::FrameWriter;
pub use handshake::{
    ConnectionLimits, HANDSHAKE_TIMEOUT, PROTOCOL_VERSION, accept_handshake,
    accept_handshake_with_admission, initiate_handshake, open_follower_link,
};
pub use node_url::parse_node_url;
pub use request::{
    CommitRequest, MAX_PAGES_PER_READ, PageNumbers, ReadRequest, Request, RequestClass,
    release_receive_buffer,
};
pub use response::{Pages, Response, WriterState};
pub use service::serve_requests;
pub use shared_secret::SharedSecret;
pub use store_binding::StoreBinding;
pub use store_locations::compute_location_checksum;
pub use tenant_budget::{TenantBudget, TenantPermit};
pub use token::{Authentication, Authenticator, is_database_token, is_prefix_token};
