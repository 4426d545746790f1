//! Times ordinary applications on the VFS with default settings, alternately with a local file in
//! WAL mode with `synchronous=FULL`. `scripts/measure-sqlite` starts the cluster and runs it.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/sqlite/support.rs"]
mod support;

use std::{
    env,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use rand::Rng;
use rusqlite::{Connection, ErrorCode};
use support::{ClusterAccess, create_command, query_value};

const ROUND_COUNT: usize = 3;
const ROW_COUNT: i64 = 20_000;
const WRITER_COUNT: usize = 8;
const WRITE_DURATION: Duration = Duration::from_secs(6);
/// Makes this program one of the writer processes, for the URI in the variable.
const WRITER_VARIABLE: &str = "BENCHMARK_WRITER_URI";

/// The microseconds of each operation. One that failed with "database is locked" is infinite.
type Latencies = Vec<f64>;

fn open_connection(uri: &str) -> Connection {
    let connection = Connection::open(uri).unwrap();
    connection.busy_timeout(Duration::from_secs(5)).unwrap();
    connection.execute_batch("PRAGMA synchronous = FULL").unwrap();
    connection
}

/// Runs `operation` with skewed row ids for `duration`.
fn measure_operations(
    duration: Duration,
    mut operation: impl FnMut(i64) -> rusqlite::Result<()>,
) -> Latencies {
    let (end_time, mut latencies) = (Instant::now() + duration, Vec::new());
    while Instant::now() < end_time {
        let id = 1 + (rand::rng().random::<f64>().powi(2) * ROW_COUNT as f64) as i64;
        let start_time = Instant::now();
        latencies.push(match operation(id) {
            Ok(()) => start_time.elapsed().as_secs_f64() * 1e6,
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {
                f64::INFINITY
            }
            Err(error) => panic!("{error}"),
        });
    }
    latencies
}

fn measure_selects(uri: &str) -> Latencies {
    let connection = open_connection(uri);
    query_value::<i64>(&connection, "SELECT sum(value) FROM items");
    let mut statement = connection.prepare("SELECT value FROM items WHERE id = ?").unwrap();
    measure_operations(Duration::from_secs(1), |id| {
        statement.query_row([id], |row| row.get(0)).map(|value: i64| assert_eq!(value, 3 * id))
    })
}

fn measure_updates(uri: &str, duration: Duration) -> Latencies {
    let connection = open_connection(uri);
    let sql = "UPDATE items SET update_count = update_count + 1 WHERE id = ?";
    let mut statement = connection.prepare(sql).unwrap();
    measure_operations(duration, |id| statement.execute([id]).map(|count| assert_eq!(count, 1)))
}

fn read_latencies(child: Child) -> Latencies {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", output.status);
    String::from_utf8(output.stdout).unwrap().lines().map(|line| line.parse().unwrap()).collect()
}

fn measure_writer_processes(uri: &str) -> Latencies {
    let connection = open_connection(uri);
    let count_updates = || query_value::<i64>(&connection, "SELECT sum(update_count) FROM items");
    let initial_count = count_updates();
    let mut command = Command::new(env::current_exe().unwrap());
    command.env(WRITER_VARIABLE, uri).stdout(Stdio::piped());
    let writers = [(); WRITER_COUNT].map(|()| command.spawn().unwrap());
    let latencies: Latencies = writers.into_iter().flat_map(read_latencies).collect();
    let commit_count = latencies.iter().filter(|latency| latency.is_finite()).count();
    assert_eq!(count_updates() - initial_count, commit_count as i64);
    latencies
}

/// Connects to a thread that echoes each byte, after an exchange with `next_server` if there is one.
fn start_echo_server(mut next_server: Option<TcpStream>) -> TcpStream {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut stream, _) = listener.accept().unwrap();
    thread::spawn(move || {
        while stream.read_exact(&mut [0]).is_ok() {
            next_server.iter_mut().for_each(exchange_byte);
            stream.write_all(&[0]).unwrap();
        }
    });
    client
}

fn exchange_byte(stream: &mut TcpStream) {
    stream.write_all(&[0]).unwrap();
    stream.read_exact(&mut [0]).unwrap();
}

/// Returns the microseconds that the selected tests of speedtest1 take on a new database beside `uri`.
fn measure_speedtest(mut command: Command, uri: &str, is_selected: fn(u32) -> bool) -> f64 {
    let (path, parameters) = uri.split_at(uri.find('?').unwrap_or(uri.len()));
    let uri = format!("{path}-{}{parameters}", rand::random::<u32>());
    let output = command.args(["--size", "20", "--journal", "wal", &uri]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let parse_line = |line: &str| {
        let mut words = line.split_whitespace();
        words.next()?.parse().ok().filter(|number| is_selected(*number))?;
        Some(words.last()?.trim_end_matches('s').parse::<f64>().unwrap() * 1e6)
    };
    String::from_utf8(output.stdout).unwrap().lines().filter_map(parse_line).sum()
}

/// Prints the median and range of each statistic over the rounds.
fn compare_databases(
    title: &str,
    uris: [&str; 2],
    rate_duration: Option<Duration>,
    measure: impl Fn(&str) -> Latencies,
) {
    let mut rounds = [(); ROUND_COUNT].map(|()| uris.map(&measure));
    rounds.as_flattened_mut().iter_mut().for_each(|latencies| latencies.sort_by(f64::total_cmp));
    println!("{title}");
    for (index, name) in ["local file", "VFS"].into_iter().enumerate() {
        let format_statistic = |compute: &dyn Fn(&[f64]) -> f64| {
            let mut values = rounds.each_ref().map(|round| compute(&round[index]));
            values.sort_by(f64::total_cmp);
            let [min, median, max] = [0, ROUND_COUNT / 2, ROUND_COUNT - 1].map(|rank| values[rank]);
            format!("{median:.0} ({min:.0} to {max:.0})")
        };
        let count_successes = |values: &[f64]| values.partition_point(|value| value.is_finite());
        print!(
            "  {name:<12}p50 {} us, p99 {} us",
            format_statistic(&|values| values[values.len() / 2]),
            format_statistic(&|values| values[values.len() * 99 / 100]),
        );
        if let Some(duration) = rate_duration {
            print!(
                ", {} commits/s, {} locked",
                format_statistic(&|values| count_successes(values) as f64 / duration.as_secs_f64()),
                format_statistic(&|values| (values.len() - count_successes(values)) as f64),
            );
        }
        println!();
    }
}

fn main() {
    let cluster = ClusterAccess::from_environment();
    if let Ok(uri) = env::var(WRITER_VARIABLE) {
        measure_updates(&uri, WRITE_DURATION).iter().for_each(|latency| println!("{latency}"));
        return;
    }
    let local_path = cluster.directory.path().join("local.db");
    let remote_uri = format!("file:benchmark-{}?vfs=pagestore", rand::random::<u32>());
    let uris = [local_path.to_str().unwrap(), &remote_uri];
    for uri in uris {
        let connection = open_connection(uri);
        query_value::<String>(&connection, "PRAGMA journal_mode = WAL");
        let sql = format!(
            "CREATE TABLE items(id INTEGER PRIMARY KEY, value, update_count, body);
             WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT {ROW_COUNT})
             INSERT INTO items SELECT id, 3 * id, 0, randomblob(160) FROM ids"
        );
        connection.execute_batch(&sql).unwrap();
    }
    let mut stream = start_echo_server(Some(start_echo_server(None)));
    let mut latencies = measure_operations(Duration::from_secs(1), |_| {
        exchange_byte(&mut stream);
        Ok(())
    });
    latencies.sort_by(f64::total_cmp);
    println!(
        "two nested round trips on bare sockets: p50 {:.0} us",
        latencies[latencies.len() / 2]
    );
    compare_databases("SELECT in its own transaction", uris, None, measure_selects);
    compare_databases("one-row UPDATE", uris, None, |uri| {
        measure_updates(uri, Duration::from_secs(1))
    });
    let title = format!("{WRITER_COUNT} writer processes");
    compare_databases(&title, uris, Some(WRITE_DURATION), measure_writer_processes);
    compare_databases("Django view with 10 queries and a new connection", uris, None, |uri| {
        let mut command = cluster.create_python_command();
        command.args(["-c", include_str!("django_view.py"), uri, "300"]);
        read_latencies(command.stdout(Stdio::piped()).spawn().unwrap())
    });
    if let Ok(program) = env::var("SPEEDTEST1") {
        compare_databases("speedtest1", uris, None, |uri| {
            vec![measure_speedtest(create_command(&cluster, &program), uri, |_| true)]
        });
        compare_databases(
            "speedtest1 without its 28,000 single-SELECT transactions",
            uris,
            None,
            |uri| {
                let command = create_command(&cluster, &program);
                vec![measure_speedtest(command, uri, |number| ![410, 510].contains(&number))]
            },
        );
    }
}
