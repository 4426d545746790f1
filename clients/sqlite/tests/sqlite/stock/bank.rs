//! Bank transfers from `sqlite3` shells, while databases move and servers and shells are killed.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader, Read, Write},
    process::{Child, Stdio},
    sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use pagestore_client::ServerId;
use pagestore_local_cluster::LocalCluster;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::create_command;
use crate::support::*;

const ACCOUNT_COUNT: i64 = 50;
const INITIAL_BALANCE: i64 = 1000;
/// Setting the page layout is the first commit, and creating the schema the second.
const SCHEMA_LSN: u64 = 2;

struct Scale {
    database_count: usize,
    shell_count: usize,
    server_kill_count: usize,
    /// Each server kill is preceded by this many moves and half as many shell kills.
    moves_per_server_kill: usize,
    transfers_per_move: usize,
    version_count: usize,
}

#[derive(Clone, Copy)]
struct Acknowledgement {
    database_index: usize,
    transfer_id: i64,
    lsn: u64,
}

struct Bank<'a> {
    cluster: &'a ClusterAccess,
    scale: Scale,
    shells: Vec<Mutex<Option<Child>>>,
    next_transfer_id: AtomicI64,
    acknowledgements: Mutex<Vec<Acknowledgement>>,
    /// What failed shells wrote to their standard error.
    errors: Mutex<Vec<String>>,
    is_stopping: AtomicBool,
}

/// Stops the shells even if the faults end with a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn format_name(database_index: usize) -> String {
    format!("bank-{database_index}")
}

impl Bank<'_> {
    /// Prefers low indexes, so that shells contend for some databases.
    fn choose_database(&self, random: &mut StdRng) -> usize {
        (random.random::<f64>().powi(3) * self.scale.database_count as f64) as usize
    }

    fn create_database(&self, database_index: usize) {
        let (page_size, auto_vacuum) = (512 << (database_index % 8), database_index % 3);
        // Enabling `auto_vacuum` commits by itself.
        let first_commit = if auto_vacuum == 0 { "PRAGMA user_version = 1" } else { "" };
        let sql = format!(
            "PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum};
             {first_commit};
             BEGIN;
             CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance);
             CREATE TABLE transfers(id INTEGER PRIMARY KEY, source, destination, amount, note);
             CREATE INDEX by_source ON transfers(source);
             CREATE INDEX by_destination ON transfers(destination);
             WITH RECURSIVE ids(id) AS (SELECT 0 UNION SELECT id + 1 FROM ids LIMIT {ACCOUNT_COUNT})
             INSERT INTO accounts SELECT id, {INITIAL_BALANCE} FROM ids;
             COMMIT"
        );
        self.cluster.open_connection(&format_name(database_index), "").execute_batch(&sql).unwrap();
    }

    /// Runs transfers in one shell until it exits.
    fn run_shell(&self, shell_index: usize, random: &mut StdRng) {
        let mut command = create_command(self.cluster, "sqlite3");
        command.args(["-bail", "-cmd", &format!(".load {}", get_library_path().display())]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut shell = command.spawn().unwrap();
        let (mut input, output) = (shell.stdin.take().unwrap(), shell.stdout.take().unwrap());
        let (mut lines, mut errors) =
            (BufReader::new(output).lines(), shell.stderr.take().unwrap());
        *self.shells[shell_index].lock() = Some(shell);
        let mut open_database_index = None;
        while !self.is_stopping.load(Relaxed) {
            let mut script = String::new();
            let database_index = open_database_index.filter(|_| random.random_bool(0.7));
            let database_index = database_index.unwrap_or_else(|| {
                let database_index = self.choose_database(random);
                let name = format_name(database_index);
                script = format!(".open file:{name}?vfs=pagestore\n.timeout 120000\n");
                database_index
            });
            open_database_index = Some(database_index);
            let transfer_id = self.next_transfer_id.fetch_add(1, Relaxed);
            let [source, destination, amount] =
                [(); 3].map(|()| random.random_range(0..ACCOUNT_COUNT));
            script += &format!(
                "BEGIN IMMEDIATE;
                 UPDATE accounts SET balance = balance - {amount} WHERE id = {source};
                 UPDATE accounts SET balance = balance + {amount} WHERE id = {destination};
                 INSERT INTO transfers VALUES
                     ({transfer_id}, {source}, {destination}, {amount}, randomblob({amount} * 40));
                 UPDATE transfers SET note = NULL WHERE source = {destination};
                 COMMIT;
                 PRAGMA pagestore_lsn;\n"
            );
            let Some(line) = input.write_all(script.as_bytes()).ok().and_then(|()| lines.next())
            else {
                break;
            };
            let lsn = line.unwrap().parse().unwrap();
            self.acknowledgements.lock().push(Acknowledgement { database_index, transfer_id, lsn });
        }
        drop(input);
        let mut message = String::new();
        errors.read_to_string(&mut message).unwrap();
        let status = self.shells[shell_index].lock().take().unwrap().wait().unwrap();
        if !status.success() && !status.to_string().contains("SIGKILL") {
            self.errors.lock().push(format!("{status}: {message}"));
        }
    }

    fn wait_for_transfers(&self) {
        let target_count = self.acknowledgements.lock().len() + self.scale.transfers_per_move;
        let is_reached = |_: &u32| {
            thread::sleep(Duration::from_millis(5));
            self.acknowledgements.lock().len() >= target_count
        };
        let result = (0..24_000).find(is_reached);
        assert!(result.is_some(), "the transfers have stopped: {:?}", self.errors.lock().first());
    }

    fn inject_faults(&self, processes: &LocalCluster, random: &mut StdRng) {
        let ClusterAccess { client, runtime, .. } = self.cluster;
        for round in 0..self.scale.server_kill_count {
            for move_index in 0..self.scale.moves_per_server_kill {
                self.wait_for_transfers();
                let database =
                    self.cluster.open_database(&format_name(self.choose_database(random)));
                let other_servers: Vec<_> = (0..3)
                    .map(|index| processes.get_server(index).get_id().parse::<ServerId>().unwrap())
                    .filter(|id| *id != database.get_server().id)
                    .collect();
                let server = other_servers.choose(random).unwrap().clone();
                runtime.block_on(client.move_database(database.get_id(), server)).unwrap();
                if move_index % 2 == 0
                    && let Some(shell) = &mut *self.shells.choose(random).unwrap().lock()
                {
                    shell.kill().unwrap();
                }
            }
            let owner = self.cluster.open_database(&format_name(0)).get_server().id;
            let server = processes.get_nodes().iter().find(|node| node.get_id() == owner.as_str());
            let server = server.unwrap();
            runtime.block_on(server.kill()).unwrap();
            if round % 2 == 1 {
                // Progress without the server requires a failover.
                server.erase_disk().unwrap();
                self.wait_for_transfers();
            }
            runtime.block_on(server.start()).unwrap();
            runtime.block_on(processes.wait_until_registered(server)).unwrap();
        }
        self.wait_for_transfers();
    }

    /// Checks the version at `lsn`, or the latest one. Returns its LSN.
    fn check_version(&self, database_index: usize, lsn: Option<u64>) -> u64 {
        let parameters = lsn.map(|lsn| format!("&lsn={lsn}")).unwrap_or_default();
        let connection = self.cluster.open_connection(&format_name(database_index), &parameters);
        assert_integrity(&connection);
        let total: i64 = query_value(&connection, "SELECT sum(balance) FROM accounts");
        assert_eq!(total, ACCOUNT_COUNT * INITIAL_BALANCE);
        let mismatch_query = format!(
            "SELECT count(*) FROM accounts AS a WHERE balance != {INITIAL_BALANCE}
                 - (SELECT total(amount) FROM transfers WHERE source = a.id)
                 + (SELECT total(amount) FROM transfers WHERE destination = a.id)"
        );
        assert_eq!(query_value::<i64>(&connection, &mismatch_query), 0);

        let mut statement = connection.prepare("SELECT id FROM transfers").unwrap();
        let ids: BTreeSet<i64> =
            statement.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect();
        // Each transfer is one commit.
        assert_eq!(ids.len() as u64, get_lsn(&connection) - SCHEMA_LSN);
        let acknowledgements = self.acknowledgements.lock();
        for entry in acknowledgements.iter().filter(|entry| entry.database_index == database_index)
        {
            assert_eq!(
                ids.contains(&entry.transfer_id),
                lsn.is_none_or(|lsn| entry.lsn <= lsn),
                "transfer {} at LSN {} of database {database_index}, read at {lsn:?}",
                entry.transfer_id,
                entry.lsn
            );
        }
        get_lsn(&connection)
    }
}

fn run_bank_with_faults(scale: Scale) {
    let cluster = TestCluster::start(3);
    run_bank(&cluster, scale, |bank, random| bank.inject_faults(&cluster.processes, random));
}

/// The shells run until `control_run` returns.
fn run_bank(
    cluster: &ClusterAccess,
    scale: Scale,
    control_run: impl FnOnce(&Bank<'_>, &mut StdRng),
) {
    let bank = &Bank {
        cluster,
        shells: (0..scale.shell_count).map(|_| Mutex::default()).collect(),
        scale,
        next_transfer_id: AtomicI64::new(0),
        acknowledgements: Mutex::default(),
        errors: Mutex::default(),
        is_stopping: AtomicBool::new(false),
    };
    let database_indexes = 0..bank.scale.database_count;
    database_indexes.clone().for_each(|index| bank.create_database(index));
    let mut random = StdRng::seed_from_u64(1);
    thread::scope(|scope| {
        let _guard = StopGuard(&bank.is_stopping);
        for shell_index in 0..bank.scale.shell_count {
            let mut random = StdRng::from_rng(&mut random);
            scope.spawn(move || {
                while !bank.is_stopping.load(Relaxed) {
                    bank.run_shell(shell_index, &mut random);
                }
            });
        }
        control_run(bank, &mut random);
    });

    // A move or a restart drops a reservation, so two shells can race, and one is then fenced.
    let errors = bank.errors.lock();
    for error in errors.iter() {
        assert!(error.contains("another writer has taken over"), "{error}");
    }
    let last_lsns: Vec<u64> =
        database_indexes.map(|index| bank.check_version(index, None)).collect();
    for _ in 0..bank.scale.version_count {
        let index = bank.choose_database(&mut random);
        bank.check_version(index, Some(random.random_range(SCHEMA_LSN..=last_lsns[index])));
    }
    println!(
        "{} transfers acknowledged, {} stored, {} fenced",
        bank.acknowledgements.lock().len(),
        last_lsns.iter().map(|lsn| lsn - SCHEMA_LSN).sum::<u64>(),
        errors.len()
    );
}

#[test]
#[ignore = "requires sqlite3"]
fn transfers_survive_faults() {
    run_bank_with_faults(Scale {
        database_count: 8,
        shell_count: 4,
        server_kill_count: 2,
        moves_per_server_kill: 4,
        transfers_per_move: 30,
        version_count: 50,
    });
}

#[test]
#[ignore = "requires sqlite3, and takes minutes"]
fn transfers_survive_faults_at_full_size() {
    run_bank_with_faults(Scale {
        database_count: 200,
        shell_count: 16,
        server_kill_count: 10,
        moves_per_server_kill: 20,
        transfers_per_move: 200,
        version_count: 1000,
    });
}

/// One round of the soak test, whose runner restarts the servers.
#[test]
#[ignore = "requires sqlite3, and a cluster in PAGESTORE_URL and PAGESTORE_TOKEN"]
fn transfers_survive_on_an_existing_cluster() {
    let cluster = ClusterAccess::from_environment();
    let database_count = 8;
    let scale = Scale {
        database_count,
        shell_count: 4,
        server_kill_count: 0,
        moves_per_server_kill: 0,
        transfers_per_move: 2000,
        version_count: 50,
    };
    run_bank(&cluster, scale, |bank, _| bank.wait_for_transfers());
    for database_index in 0..database_count {
        let id = cluster.open_database(&format_name(database_index)).get_id();
        cluster.runtime.block_on(cluster.client.purge_database(id)).unwrap();
    }
}
