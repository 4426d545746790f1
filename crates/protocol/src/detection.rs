//! Tells the binary protocol from HTTP on a shared port.

use std::io::Cursor;

use pagestore_platform::Stream;
use pagestore_types::ApiError;
use tokio::io::{AsyncReadExt, join, split};

use crate::{
    frame::create_transport_error,
    handshake::{MAGIC, apply_handshake_timeout},
};

/// An accepted stream and the protocol that its client speaks.
pub enum DetectedProtocol {
    /// The magic bytes have been consumed. [`accept_handshake`](crate::accept_handshake) is next.
    Binary(Box<dyn Stream>),
    /// The stream yields all bytes that the client sent, from the first.
    Http(Box<dyn Stream>),
}

/// Reads the first 4 bytes of `stream`, within [`HANDSHAKE_TIMEOUT`](crate::HANDSHAKE_TIMEOUT).
pub async fn detect_protocol(mut stream: Box<dyn Stream>) -> Result<DetectedProtocol, ApiError> {
    let mut prefix = [0; MAGIC.len()];
    let read = async { stream.read_exact(&mut prefix).await.map_err(create_transport_error) };
    apply_handshake_timeout(read).await?;
    if prefix == MAGIC {
        return Ok(DetectedProtocol::Binary(stream));
    }
    let (reader, writer) = split(stream);
    Ok(DetectedProtocol::Http(Box::new(join(Cursor::new(prefix).chain(reader), writer))))
}
