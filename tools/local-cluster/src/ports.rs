//! Port selection.
//!
//! A node must keep its port across restarts, so it cannot bind port 0. Concurrent launchers
//! exclude each other by binding the UDP port with the same number, which the kernel releases
//! when a launcher exits. Free ports come from below the ephemeral range, so that no outgoing
//! connection takes one while its node is down.

use std::{
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};

use tokio::net::TcpSocket;

use crate::ClusterError;

/// Linux starts its ephemeral range at 32,768 by default, and some sandboxes at 16,000.
const FREE_PORT_RANGE: Range<u16> = 10_000..16_000;
const MAX_ATTEMPT_COUNT: usize = 1000;

pub(crate) struct PortReservation {
    port: u16,
    _lock: UdpSocket,
}

impl PortReservation {
    /// Reserves `count` ports from `first_port` upward, or any free ones.
    pub(crate) fn reserve_ports(
        first_port: Option<u16>,
        count: usize,
    ) -> Result<Vec<Self>, ClusterError> {
        match first_port {
            None => (0..count).map(|_| Self::reserve_free_port()).collect(),
            Some(first_port) if first_port > 0 && (first_port..=u16::MAX).len() >= count => {
                (first_port..=u16::MAX).take(count).map(Self::reserve_port).collect()
            }
            Some(first_port) => Err(ClusterError::InvalidConfig(format!(
                "{count} ports starting at port {first_port} are not all between 1 and 65535"
            ))),
        }
    }

    fn reserve_free_port() -> Result<Self, ClusterError> {
        (0..MAX_ATTEMPT_COUNT)
            .find_map(|_| Self::reserve_port(rand::random_range(FREE_PORT_RANGE)).ok())
            .ok_or(ClusterError::NoFreePort)
    }

    fn reserve_port(port: u16) -> Result<Self, ClusterError> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let reserve = || {
            let lock = UdpSocket::bind(address)?;
            // The probe does not listen. A child that another thread is spawning inherits it until
            // `exec`, and a listening socket would keep the node from binding during that time.
            let probe = TcpSocket::new_v4()?;
            probe.set_reuseaddr(true)?;
            probe.bind(address).map(|()| Self { port, _lock: lock })
        };
        reserve().map_err(|cause| ClusterError::PortUnavailable { port, cause })
    }

    pub(crate) fn get_address(&self) -> String {
        format!("{}:{}", Ipv4Addr::LOCALHOST, self.port)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn reserved_port_is_refused_to_other_launchers_but_free_for_the_node() {
        let reservation = PortReservation::reserve_free_port().unwrap();
        let second_attempt = PortReservation::reserve_port(reservation.port);
        assert!(matches!(second_attempt, Err(ClusterError::PortUnavailable { .. })));
        TcpListener::bind(reservation.get_address()).unwrap();
    }

    #[test]
    fn port_with_a_listener_is_refused() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let result = PortReservation::reserve_port(listener.local_addr().unwrap().port());
        assert!(matches!(result, Err(ClusterError::PortUnavailable { .. })));
    }

    #[test]
    fn range_beyond_the_last_port_is_refused() {
        let result = PortReservation::reserve_ports(Some(65_535), 2);
        assert!(matches!(result, Err(ClusterError::InvalidConfig(_))));
    }
}
