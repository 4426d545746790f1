//! The first exchange on a connection: version, token, process ids and limits.

use std::time::Duration;

use pagestore_platform::{Environment, Stream};
use pagestore_types::{ApiError, ProcessId, Secret};
use serde::{Deserialize, Serialize};
use tokio::{io::AsyncReadExt, time::timeout};

use crate::{
    Authentication, Authenticator, FrameWriter, RequestClass,
    frame::{
        Frame, FrameHeader, HEADER_BYTES, RequestId, create_transport_error, decode_json,
        encode_json, kind,
    },
};

pub const PROTOCOL_VERSION: u32 = 1;
/// How long a node waits for the magic bytes, and then for `Hello`.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// The first byte starts neither an HTTP request nor a TLS record.
pub(crate) const MAGIC: [u8; 4] = *b"\x89PGS";
const MAX_HANDSHAKE_BYTES: usize = 4096;

/// The credit window and other limits that a node announces to a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionLimits {
    /// The most requests without a response. Pings do not count.
    pub max_requests_in_flight: usize,
    /// The most record bytes in commits without a response. A commit may exceed the limit if no
    /// other commit is in flight.
    pub max_bytes_in_flight: usize,
    /// The most record bytes in one commit.
    pub max_commit_bytes: usize,
}

impl ConnectionLimits {
    /// Returns the part of `max_requests_in_flight` that a client gives to each [`RequestClass`].
    pub fn get_class_credit(&self) -> usize {
        (self.max_requests_in_flight / RequestClass::ALL.len()).max(1)
    }
}

impl Default for ConnectionLimits {
    fn default() -> Self {
        Self {
            max_requests_in_flight: 4096,
            max_bytes_in_flight: 32 << 20,
            max_commit_bytes: 1 << 30,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Hello {
    /// The highest version that the client speaks.
    version: u32,
    #[serde(default)]
    token: Secret,
    /// The id of the connecting node, or of the controller from which a client has its routes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    process_id: Option<ProcessId>,
    /// The connection carries the feed of a page server to its followers, instead of requests.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_follower_link: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Welcome {
    /// The version of this connection.
    version: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub process_id: Option<ProcessId>,
    /// The locations by which the node knows its store, its own first. A controller or page server
    /// that omits the field is older than release 0.3.0, and [`Connection`](crate::Connection) refuses it.
    pub store_locations: Option<Vec<u32>>,
    /// Always true: a read may have `deadline_ms`.
    #[serde(skip_deserializing)]
    accepts_deadlines: bool,
    #[serde(flatten)]
    pub limits: ConnectionLimits,
}

/// Runs the node's side of the handshake, after [`detect_protocol`](crate::detect_protocol).
///
/// On failure the client has been sent the reason, and the caller drops the stream.
pub async fn accept_handshake(
    stream: &mut dyn Stream,
    authenticator: &Authenticator,
    environment: &Environment,
    limits: ConnectionLimits,
) -> Result<Authentication, ApiError> {
    accept_handshake_with_admission(stream, authenticator, environment, limits, Ok).await
}

/// Like [`accept_handshake`], but `admit` can still refuse the authenticated client.
pub async fn accept_handshake_with_admission<T>(
    stream: &mut dyn Stream,
    authenticator: &Authenticator,
    environment: &Environment,
    limits: ConnectionLimits,
    admit: impl FnOnce(Authentication) -> Result<T, ApiError>,
) -> Result<T, ApiError> {
    let verify_hello = async {
        let hello = read_hello(stream).await?;
        let authentication =
            authenticator.authenticate_connection(hello.token.expose(), environment)?;
        authenticator.verify_peer(hello.process_id).await?;
        let (has_process_id, is_follower_link) =
            (hello.process_id.is_some(), hello.is_follower_link);
        if is_follower_link && !(has_process_id && authentication.principal.is_admin()) {
            let message = "is_follower_link needs the admin token and a process_id";
            return Err(ApiError::permission_denied(message));
        }
        Ok(Authentication { has_process_id, is_follower_link, ..authentication })
    };
    let result = apply_handshake_timeout(verify_hello).await.and_then(admit);
    let mut output = FrameWriter::new();
    match &result {
        Ok(_) => {
            let welcome = encode_json(&Welcome {
                version: PROTOCOL_VERSION,
                process_id: authenticator.get_process_id(),
                store_locations: Some(authenticator.store_locations.list_presented_locations()),
                accepts_deadlines: true,
                limits,
            });
            output.push_frame(kind::WELCOME, RequestId::CONNECTION, &[], &[welcome]);
        }
        Err(error) => output.push_error(RequestId::CONNECTION, error),
    }
    let flush_result = apply_handshake_timeout(output.flush(stream)).await;
    result.and_then(|authentication| flush_result.map(|()| authentication))
}

async fn read_hello(stream: &mut dyn Stream) -> Result<Hello, ApiError> {
    let frame = read_handshake_frame(stream).await?;
    if frame.kind != kind::HELLO {
        return Err(ApiError::unauthenticated(format!(
            "the first frame has kind {}; expected Hello",
            frame.kind
        )));
    }
    // The parser's message could quote the token.
    let hello: Hello = decode_json(&frame.payload).map_err(|_| {
        ApiError::invalid_argument("Hello must be JSON with an integer version and a string token")
    })?;
    if hello.version < PROTOCOL_VERSION {
        return Err(create_version_error(hello.version));
    }
    Ok(hello)
}

/// Runs the client's side of the handshake. The caller applies a timeout.
pub async fn initiate_handshake(
    stream: &mut dyn Stream,
    token: &Secret,
) -> Result<ConnectionLimits, ApiError> {
    exchange_hello(stream, token, None).await.map(|welcome| welcome.limits)
}

pub(crate) async fn exchange_hello(
    stream: &mut dyn Stream,
    token: &Secret,
    process_id: Option<ProcessId>,
) -> Result<Welcome, ApiError> {
    let (version, token) = (PROTOCOL_VERSION, token.clone());
    send_hello(stream, &Hello { version, token, process_id, is_follower_link: false }).await
}

/// Connects a page server to the process `peer_id` at `address`, in order to feed followers there.
pub async fn open_follower_link(
    environment: &Environment,
    authenticator: &Authenticator,
    address: &str,
    peer_id: ProcessId,
) -> Result<Box<dyn Stream>, ApiError> {
    let hello = Hello {
        version: PROTOCOL_VERSION,
        token: authenticator.get_admin_token().get_secret(),
        process_id: authenticator.get_process_id(),
        is_follower_link: true,
    };
    let handshake = async {
        let mut stream =
            environment.network.connect(address).await.map_err(create_transport_error)?;
        match send_hello(&mut *stream, &hello).await?.process_id == Some(peer_id) {
            true => Ok(stream),
            false => Err(ApiError::unavailable(format!("{address} is not process {peer_id}"))),
        }
    };
    apply_handshake_timeout(handshake).await
}

async fn send_hello(stream: &mut dyn Stream, hello: &Hello) -> Result<Welcome, ApiError> {
    let hello = encode_json(hello);
    let mut output = FrameWriter::new();
    output.push_inline(&MAGIC);
    output.push_frame(kind::HELLO, RequestId::CONNECTION, &[], &[hello]);
    output.flush(stream).await?;

    let create_peer_error = |cause: &str| {
        ApiError::unavailable(format!(
            "{cause}; the peer is stopping, requires TLS or is not a pagestore node"
        ))
    };
    let frame =
        read_handshake_frame(stream).await.map_err(|error| create_peer_error(&error.message))?;
    match frame.kind {
        kind::WELCOME => match decode_json(&frame.payload)? {
            welcome @ Welcome { version: PROTOCOL_VERSION, .. } => Ok(welcome),
            Welcome { version, .. } => Err(create_version_error(version)),
        },
        kind::ERROR => Err(decode_json(&frame.payload)?),
        kind => Err(create_peer_error(&format!("the response to Hello has kind {kind}"))),
    }
}

/// Reads exactly one frame, which leaves pipelined requests in the stream.
async fn read_handshake_frame(stream: &mut dyn Stream) -> Result<Frame, ApiError> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await.map_err(create_transport_error)?;
    let header = FrameHeader::decode(header, MAX_HANDSHAKE_BYTES)?;
    let mut payload = vec![0; header.payload_bytes];
    stream.read_exact(&mut payload).await.map_err(create_transport_error)?;
    Ok(Frame { kind: header.kind, request_id: header.request_id, payload: payload.into() })
}

pub(crate) async fn apply_handshake_timeout<T>(
    step: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    timeout(HANDSHAKE_TIMEOUT, step).await.unwrap_or_else(|_| {
        Err(ApiError::unavailable(format!("the handshake exceeded {HANDSHAKE_TIMEOUT:?}")))
    })
}

fn create_version_error(version: u32) -> ApiError {
    ApiError::invalid_argument(format!(
        "protocol version {version} is not supported; the supported version is {PROTOCOL_VERSION}"
    ))
}
