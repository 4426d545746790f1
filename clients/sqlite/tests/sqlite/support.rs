//! A cluster of real processes, and SQLite connections to it.

use std::{
    collections::BTreeSet,
    env, fs,
    ops::Deref,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
    sync::{
        Arc, Mutex, Once,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_client::{Access, Client, ClientConfig, Database, DatabaseName};
use pagestore_local_cluster::{ClusterConfig, Role, TcpProxy, TemporaryCluster};
use rusqlite::{Connection, types::FromSql};
use tempfile::TempDir;
use tokio::runtime::Runtime;

/// A main database in memory to which pagestore databases can be attached.
pub const MEMORY_URI: &str = "file:main?vfs=memdb";

/// A cluster that the test has started.
pub struct TestCluster {
    pub processes: TemporaryCluster,
    /// Proxies that run as long as the cluster.
    pub proxies: Vec<TcpProxy>,
    access: ClusterAccess,
}

/// What a client of any cluster has.
pub struct ClusterAccess {
    pub url: String,
    pub admin_token: String,
    pub client: Client,
    pub runtime: Runtime,
    pub directory: Arc<TempDir>,
}

impl Deref for TestCluster {
    type Target = ClusterAccess;

    fn deref(&self) -> &ClusterAccess {
        &self.access
    }
}

/// Returns the directory in which Cargo has put this executable and the shared library.
fn get_dependency_directory() -> PathBuf {
    env::current_exe().unwrap().parent().unwrap().to_owned()
}

pub fn get_library_path() -> PathBuf {
    get_dependency_directory().join("libpagestore_sqlite.so")
}

impl TestCluster {
    pub fn start(server_count: usize) -> Self {
        Self::start_with(server_count, |_| {})
    }

    pub fn start_with(server_count: usize, mut adjust: impl FnMut(&mut ClusterConfig)) -> Self {
        /// The extension remembers databases by URL and name for the whole process, so the cluster
        /// of one test must not get the controller port of an earlier one.
        static USED_URLS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
        let executable = get_dependency_directory().with_file_name("pagestore");
        assert!(executable.exists(), "{executable:?} is missing; build the package `pagestore`");
        let runtime = create_runtime();
        loop {
            let processes =
                runtime.block_on(TemporaryCluster::start(&executable, server_count, &mut adjust));
            let (url, token) = (processes.get_controller_url(), processes.get_admin_token().into());
            if USED_URLS.lock().unwrap().insert(url.clone()) {
                let access = ClusterAccess::new(url, token, runtime, processes.directory.clone());
                return Self { processes, proxies: Vec::new(), access };
            }
        }
    }

    pub fn connect_bucket(&self) -> Bucket {
        let secrets = self.processes.get_secrets();
        let url = self.processes.get_node(Role::ObjectServer, 0).get_url();
        let config = BucketConfig::new(url, &secrets.access_key_id, &secrets.secret_access_key);
        Bucket::connect(&config).unwrap()
    }
}

fn create_runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

impl ClusterAccess {
    fn new(url: String, admin_token: String, runtime: Runtime, directory: Arc<TempDir>) -> Self {
        static LOAD: Once = Once::new();
        LOAD.call_once(|| {
            let connection = Connection::open_in_memory().unwrap();
            // SAFETY: the library is the one under test, and this connection runs no other SQL.
            unsafe {
                connection.load_extension_enable().unwrap();
                connection.load_extension(get_library_path(), None::<&str>).unwrap();
            }
        });
        let client = Client::new(ClientConfig::new(&url, admin_token.as_str())).unwrap();
        Self { url, admin_token, client, runtime, directory }
    }

    /// Uses the cluster that `PAGESTORE_URL` and `PAGESTORE_TOKEN` name.
    pub fn from_environment() -> Self {
        let [url, token] =
            ["PAGESTORE_URL", "PAGESTORE_TOKEN"].map(|name| env::var(name).expect(name));
        Self::new(url, token, create_runtime(), tempfile::tempdir().unwrap().into())
    }

    /// `parameters` is empty or starts with `&`.
    pub fn create_uri(&self, name: &str, parameters: &str) -> String {
        self.create_uri_with_token(name, &self.admin_token, parameters)
    }

    pub fn create_uri_with_token(&self, name: &str, token: &str, parameters: &str) -> String {
        format!("file:{name}?vfs=pagestore&url={}&token={token}{parameters}", self.url)
    }

    /// Opens a connection without a busy timeout.
    pub fn open_connection(&self, name: &str, parameters: &str) -> Connection {
        let connection = open_uri(&self.create_uri(name, parameters));
        connection.busy_timeout(Duration::ZERO).unwrap();
        connection
    }

    /// Opens a connection that shares no cache, lock or writer epoch with any other, like one in
    /// another process. A distinct `timeout_ms` has that effect.
    pub fn open_isolated_connection(&self, name: &str, parameters: &str) -> Connection {
        static NEXT_TIMEOUT_MS: AtomicU32 = AtomicU32::new(60_000);
        let timeout_ms = NEXT_TIMEOUT_MS.fetch_add(1, Relaxed);
        self.open_connection(name, &format!("&timeout_ms={timeout_ms}{parameters}"))
    }

    pub fn issue_token(&self, name: &str, access: Access, ttl_s: u64) -> String {
        let name: DatabaseName = name.parse().unwrap();
        let issue = self.client.issue_token(name, access, Duration::from_secs(ttl_s));
        self.runtime.block_on(issue).unwrap().token.expose().to_owned()
    }

    /// Opens a connection with a new database token.
    pub fn open_connection_with_access(
        &self,
        name: &str,
        access: Access,
        parameters: &str,
    ) -> Connection {
        let token = self.issue_token(name, access, 3600);
        open_uri(&self.create_uri_with_token(name, &token, parameters))
    }

    /// Returns a command for `$PYTHON`, in which `pagestore.sqlite` loads the built library.
    pub fn create_python_command(&self) -> Command {
        let package_directory = self.directory.path().join("python/pagestore");
        if !package_directory.exists() {
            fs::create_dir_all(&package_directory).unwrap();
            let modules = ["sqlite.py", "_connection.py"].map(|name| {
                Path::new(env!("CARGO_MANIFEST_DIR")).join("../python/pagestore").join(name)
            });
            for path in modules.into_iter().chain([get_library_path()]) {
                symlink(&path, package_directory.join(path.file_name().unwrap())).unwrap();
            }
        }
        let mut command = create_command(self, env::var("PYTHON").as_deref().unwrap_or("python3"));
        command.env("PYTHONPATH", package_directory.parent().unwrap());
        command
    }

    pub fn open_database(&self, name: &str) -> Database {
        let name: DatabaseName = name.parse().unwrap();
        self.runtime.block_on(self.client.open_database(name)).unwrap()
    }
}

/// A first open tries the controller only once, for 2 s, so that a wrong URL fails quickly. This
/// repeats an open whose handshake has taken longer.
#[track_caller]
fn open_uri(uri: &str) -> Connection {
    let is_slow = |error: &rusqlite::Error| error.to_string().contains("no handshake within");
    let mut attempts = (0..60).map(|_| Connection::open(uri));
    attempts.find(|it| !it.as_ref().is_err_and(is_slow)).expect("no handshake ends").unwrap()
}

pub fn create_command(cluster: &ClusterAccess, program: &str) -> Command {
    let mut command = Command::new(program);
    command.env("PAGESTORE_URL", &cluster.url);
    command.env("PAGESTORE_TOKEN", &cluster.admin_token);
    command.env("PAGESTORE_SQLITE_LIBRARY", get_library_path());
    command.env_remove("PAGESTORE_CA_FILE").env_remove("PAGESTORE_SQLITE_QUIET");
    command.current_dir(cluster.directory.path());
    command
}

/// Runs the calling test in a process of its own with `variables`, unless this is that process.
/// Returns whether it has done so.
pub fn run_in_child_process(variables: &[(&str, &str)]) -> bool {
    const MARKER: &str = "PAGESTORE_TEST_IS_CHILD";
    if env::var_os(MARKER).is_some() {
        return false;
    }
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", thread::current().name().unwrap()]).env(MARKER, "1");
    let output = command.envs(variables.iter().copied()).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
    true
}

/// [`run_in_child_process`] for a test that fails if a write lock expires. All tests of a process share
/// the extension's single-threaded event loop, where their tasks delay the lock's renewals.
pub fn run_with_own_event_loop() -> bool {
    run_in_child_process(&[])
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let is_met = |_| {
        thread::sleep(Duration::from_millis(5));
        condition()
    };
    assert!((0..24_000).any(is_met), "timed out waiting until {description}");
}

#[track_caller]
pub fn query_value<T: FromSql>(connection: &Connection, sql: &str) -> T {
    connection.prepare_cached(sql).unwrap().query_row([], |row| row.get(0)).unwrap()
}

pub fn get_lsn(connection: &Connection) -> u64 {
    query_value::<String>(connection, "PRAGMA pagestore_lsn").parse().unwrap()
}

#[track_caller]
pub fn assert_integrity(connection: &Connection) {
    assert_eq!(query_value::<String>(connection, "PRAGMA integrity_check"), "ok");
}

/// Asserts that `sql` fails with the extended result code `expected_code`.
#[track_caller]
pub fn assert_failure(connection: &Connection, sql: &str, expected_code: i32) {
    let error = connection.execute_batch(sql).expect_err(sql);
    assert_eq!(
        error.sqlite_error().map(|error| error.extended_code.get()),
        Some(expected_code),
        "{error}"
    );
}

#[track_caller]
pub fn assert_last_error(connection: &Connection, expected_text: &str) {
    let message: String = query_value(connection, "SELECT pagestore_last_error()");
    assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
}
