//! Keeps connections off BBR.
//!
//! About every 10 s, BBR limits a connection to four packets in flight for 200 ms, to measure its round
//! trip. A connection with thousands of requests per second builds a backlog in that time. See
//! `journal/read-tail.md`.

use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};
use tokio::net::TcpSocket;

/// In order of preference. Every kernel has Reno, and by default allows it without privileges.
const REPLACEMENT_ALGORITHMS: [&str; 2] = ["cubic", "reno"];

/// Keeps any other algorithm. Call it before `connect` or `listen`; accepted sockets inherit the result.
pub(super) fn replace_bbr(socket: &TcpSocket) {
    if tcp_congestion(socket).is_ok_and(|algorithm| algorithm.starts_with("bbr"))
        && !REPLACEMENT_ALGORITHMS.iter().any(|name| set_tcp_congestion(socket, name).is_ok())
    {
        tracing::debug!("kept BBR, because the kernel allows none of {REPLACEMENT_ALGORITHMS:?}");
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn accepted_socket_does_not_use_bbr() {
        let socket = TcpSocket::new_v4().unwrap();
        if let Err(error) = set_tcp_congestion(&socket, "bbr") {
            return eprintln!("skipped, because BBR is unavailable: {error}");
        }
        replace_bbr(&socket);
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = socket.listen(1).unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let algorithm = tcp_congestion(listener.accept().await.unwrap().0).unwrap();
        assert!(REPLACEMENT_ALGORITHMS.contains(&algorithm.as_str()), "{algorithm}");
    }

    #[test]
    fn another_algorithm_is_kept() {
        let socket = TcpSocket::new_v4().unwrap();
        set_tcp_congestion(&socket, "reno").unwrap();
        replace_bbr(&socket);
        assert_eq!(tcp_congestion(&socket).unwrap(), "reno");
    }
}
