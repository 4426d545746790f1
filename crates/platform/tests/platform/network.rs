//! TCP, and the simulated network with each of its faults.

use std::{io::ErrorKind, time::Duration};

use pagestore_platform::{Environment, Listener, SimulatedNetwork, Stream};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, sleep, timeout},
};

type Connection = (Box<dyn Stream>, Box<dyn Stream>);

async fn open_connection(client: &Environment, listener: &mut dyn Listener) -> Connection {
    let outbound = client.network.connect(&listener.get_local_address()).await.unwrap();
    (outbound, listener.accept().await.unwrap().into_stream().await.unwrap())
}

async fn connect_hosts(network: &SimulatedNetwork) -> Connection {
    let server = Environment::simulated(network, "server");
    let mut listener = server.network.listen("server:1").await.unwrap();
    open_connection(&Environment::simulated(network, "client"), &mut *listener).await
}

async fn transfer_content((mut sender, mut receiver): Connection) {
    let expected: Vec<u8> = (0..1_000_000_u32).map(|index| (index % 251) as u8).collect();
    let mut actual = Vec::new();
    assert!(sender.is_write_vectored());
    let send = async {
        sender.write_all(&expected).await?;
        sender.shutdown().await
    };
    tokio::try_join!(send, receiver.read_to_end(&mut actual)).unwrap();
    assert!(actual == expected);
}

async fn is_stalled(operation: impl Future) -> bool {
    timeout(Duration::from_secs(60), operation).await.is_err()
}

#[tokio::test]
async fn tcp_transfers_content() {
    let environment = Environment::system();
    let mut listener = environment.network.listen("127.0.0.1:0").await.unwrap();
    transfer_content(open_connection(&environment, &mut *listener).await).await;
}

#[tokio::test]
async fn a_closed_tcp_connection_delivers_its_content_and_keeps_no_port() {
    let environment = Environment::system();
    // No other test uses this host, so the kernel's table has only these connections to it.
    let mut listener = environment.network.listen("127.83.1.1:0").await.unwrap();
    let port: u16 = listener.get_local_address().rsplit(':').next().unwrap().parse().unwrap();
    let peer = format!("{:08X}:{port:04X}", u32::from_ne_bytes([127, 83, 1, 1]));
    for byte_count in [0, 1, 4_000_000] {
        let (mut sender, mut receiver) = open_connection(&environment, &mut *listener).await;
        let (expected, mut actual) = (vec![7; byte_count], Vec::new());
        let content = &expected;
        let send = async move { sender.write_all(content).await };
        tokio::try_join!(send, receiver.read_to_end(&mut actual)).unwrap();
        assert!(actual == expected);
    }
    // `TIME_WAIT`, which is state 06, follows the states of a close that is still under way.
    loop {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        let states = Vec::from_iter(rows.filter(|row| row[2] == peer).map(|row| row[3]));
        assert!(!states.contains(&"06"), "a closed connection keeps its port: {states:?}");
        if states.is_empty() {
            break;
        }
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn seed_determines_timing_and_random_values() {
    let run_transfer = async |seed| {
        let (network, start_time) = (SimulatedNetwork::new(seed), Instant::now());
        network.set_buffer_bytes(1000);
        transfer_content(connect_hosts(&network).await).await;
        (start_time.elapsed(), Environment::simulated(&network, "client").generate_u128())
    };
    assert_eq!(run_transfer(1).await, run_transfer(1).await);
    assert_ne!(run_transfer(1).await, run_transfer(2).await);
}

#[tokio::test(start_paused = true)]
async fn blocked_link_withholds_one_direction_until_healed() {
    let network = SimulatedNetwork::new(1);
    let (mut client, mut server) = connect_hosts(&network).await;
    network.block_link("client", "server");
    client.write_u8(1).await.unwrap();
    server.write_u8(2).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 2);
    assert!(is_stalled(server.read_u8()).await);
    assert!(is_stalled(client.write_all(&[0; 300_000])).await);

    let read = tokio::spawn(async move { server.read_u8().await.unwrap() });
    sleep(Duration::from_secs(1)).await;
    network.heal_all();
    assert_eq!(read.await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn reset_fails_both_ends() {
    let network = SimulatedNetwork::new(1);
    let (mut client, mut server) = connect_hosts(&network).await;
    client.write_u8(1).await.unwrap();
    network.reset_connections("server");
    assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert_eq!(client.write_u8(2).await.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[tokio::test(start_paused = true)]
async fn paused_host_receives_after_it_resumes() {
    let network = SimulatedNetwork::new(1);
    let (mut client, mut server) = connect_hosts(&network).await;
    network.set_paused("server", true);
    client.write_u8(1).await.unwrap();
    assert!(is_stalled(server.read_u8()).await);
    network.set_paused("server", false);
    assert_eq!(server.read_u8().await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn crashed_process_is_silent_and_its_address_is_reusable() {
    let network = SimulatedNetwork::new(1);
    let [client, server] = ["client", "server"].map(|host| Environment::simulated(&network, host));
    let mut old_listener = server.network.listen("server:1").await.unwrap();
    let (mut outbound, mut inbound) = open_connection(&client, &mut *old_listener).await;

    network.crash_host("server");
    assert_eq!(outbound.read_u8().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert!(is_stalled(inbound.write_u8(1)).await);
    let error = client.network.connect("server:1").await.err().unwrap();
    assert_eq!(error.kind(), ErrorKind::ConnectionRefused);

    let restarted = Environment::simulated(&network, "server");
    let mut listener = restarted.network.listen("server:1").await.unwrap();
    drop((old_listener, inbound));
    transfer_content(open_connection(&client, &mut *listener).await).await;
}

#[tokio::test(start_paused = true)]
async fn wall_clock_follows_the_paused_clock_and_jumps_per_host() {
    let network = SimulatedNetwork::new(1);
    let [first, second] = ["first", "second"].map(|host| Environment::simulated(&network, host));
    let start_us = first.get_wall_time().0;
    sleep(Duration::from_secs(5)).await;
    network.shift_wall_clock("second", -7000);
    assert_eq!(first.get_wall_time().0, start_us + 5_000_000);
    assert_eq!(second.get_wall_time().0, start_us - 2_000_000);
}
