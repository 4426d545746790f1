//! Connects to the addresses of a name concurrently, so that one which drops packets hides no other.

use std::{collections::HashMap, io, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

use crate::sync::Mutex;

/// The delay between the starts of two attempts, unless one fails earlier.
const MAX_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// All attempts start within this time, which is half of the timeout of a client's connection.
const MAX_TOTAL_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct AddressRace {
    /// The address of each name's last connection. It is tried first, so only one connection has the delay.
    preferred_addresses: Mutex<HashMap<String, SocketAddr>>,
}

impl AddressRace {
    /// Returns the first connection to one of `addresses`, which belong to `name`, or else the last error.
    pub async fn connect<T, F: Future<Output = io::Result<T>>>(
        &self,
        name: &str,
        mut addresses: Vec<SocketAddr>,
        connect_socket: impl Fn(SocketAddr) -> F,
    ) -> io::Result<T> {
        match addresses[..] {
            [] => return Err(create_no_address_error(name)),
            [address] => return connect_socket(address).await,
            _ => {}
        }
        let preferred_address = self.preferred_addresses.lock().get(name).copied();
        addresses.sort_by_key(|address| Some(*address) != preferred_address);
        let delay = MAX_ATTEMPT_DELAY.min(MAX_TOTAL_DELAY / addresses.len() as u32);
        let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
        loop {
            attempts.extend(addresses.next().map(|address| {
                let attempt = connect_socket(address);
                async move { (address, attempt.await) }
            }));
            let outcome = match addresses.len() {
                0 => attempts.next().await,
                _ => timeout(delay, attempts.next()).await.unwrap_or_default(),
            };
            match outcome {
                Some((address, Ok(connection))) => {
                    self.preferred_addresses.lock().insert(name.to_owned(), address);
                    return Ok(connection);
                }
                Some((_, Err(error))) if attempts.is_empty() && addresses.len() == 0 => {
                    return Err(error);
                }
                _ => {}
            }
        }
    }
}

pub(super) fn create_no_address_error(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("{name} resolves to no address"))
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{Instant, sleep};

    use super::*;

    #[derive(Clone, Copy)]
    enum Peer {
        Silent,
        Refusing,
        AcceptingAfterMs(u64),
    }
    use Peer::{AcceptingAfterMs, Refusing, Silent};

    /// Returns the index of the connected peer, and the duration in milliseconds.
    async fn connect_to_peers(race: &AddressRace, peers: &[Peer]) -> (Option<u16>, u128) {
        let addresses = (0..peers.len() as u16).map(|port| ([127, 0, 0, 1], port).into());
        let connect_socket = async |address: SocketAddr| match peers[usize::from(address.port())] {
            Silent => pending().await,
            Refusing => Err(io::ErrorKind::ConnectionRefused.into()),
            AcceptingAfterMs(delay_ms) => {
                sleep(Duration::from_millis(delay_ms)).await;
                Ok(address.port())
            }
        };
        let start_time = Instant::now();
        let result = race.connect("name:1", addresses.collect(), connect_socket).await;
        (result.ok(), start_time.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn first_address_that_accepts_is_used() {
        let many_peers = [&[Silent; 19][..], &[AcceptingAfterMs(1)]].concat();
        for (peers, expected) in [
            (&[AcceptingAfterMs(9), AcceptingAfterMs(1)][..], (Some(0), 9)),
            (&[Refusing, AcceptingAfterMs(1)], (Some(1), 1)),
            (&[Silent, Refusing, AcceptingAfterMs(1)], (Some(2), 251)),
            (&[AcceptingAfterMs(900), Silent, Refusing], (Some(0), 900)),
            (&many_peers, (Some(19), 951)),
            (&[Refusing, Refusing], (None, 0)),
            (&[], (None, 0)),
        ] {
            assert_eq!(connect_to_peers(&AddressRace::default(), peers).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn address_of_the_last_connection_is_tried_first() {
        let (race, peers) = (AddressRace::default(), [Silent, AcceptingAfterMs(1)]);
        assert_eq!(connect_to_peers(&race, &peers).await, (Some(1), 251));
        assert_eq!(connect_to_peers(&race, &peers).await, (Some(1), 1));
        assert_eq!(connect_to_peers(&race, &[AcceptingAfterMs(1), Silent]).await, (Some(0), 251));
    }
}
