//! A cluster of real processes, and the two ways to call it: HTTP and the command line.

use std::{
    ops::Deref,
    path::{Path, PathBuf},
    process::{Output, Stdio},
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use futures::future::try_join_all;
use pagestore_fault_runner::observation::list_paths;
use pagestore_local_cluster::{ClusterConfig, Node, Role, TemporaryCluster};
use pagestore_object_server::list_stored_objects;
use pagestore_types::ErrorCode;
use serde_json::{Value, json};
use tokio::process::Command;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pagestore");
pub const PAGE_SIZE: usize = 512;
/// Only ends a test that would hang. No assertion depends on it.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(120);

pub struct TestCluster {
    pub processes: TemporaryCluster,
    pub api: Api,
}

impl TestCluster {
    pub async fn start(server_count: usize) -> Self {
        Self::start_with(server_count, |_| {}).await
    }

    pub async fn start_with(server_count: usize, adjust: impl FnOnce(&mut ClusterConfig)) -> Self {
        let adjust = |config: &mut ClusterConfig| {
            config.minio_executable = std::env::var_os("MINIO").map(PathBuf::from);
            adjust(config);
        };
        let processes = TemporaryCluster::start(EXECUTABLE, server_count, adjust).await;
        let mut api = Api::new(&processes.get_controller_url(), processes.get_admin_token());
        api.http_client = create_http_client(processes.get_ca_file());
        Self { processes, api }
    }

    /// Kills all nodes at once, as in a power loss.
    pub async fn kill_all_nodes(&self) {
        try_join_all(self.processes.get_nodes().iter().map(Node::kill)).await.unwrap();
    }

    /// Starts all nodes at once, without any command of an operator.
    pub async fn start_all_nodes(&self) {
        try_join_all(self.processes.get_nodes().iter().map(Node::start)).await.unwrap();
    }

    pub fn get_object_directory(&self) -> &Path {
        self.processes.get_node(Role::ObjectServer, 0).get_data_directory()
    }

    /// Stops the only server, erases its disk, and flips a bit in the only layer object.
    /// Returns the key of that object.
    pub async fn corrupt_layer_object(&self) -> String {
        let server = self.processes.get_server(0);
        server.stop().await.unwrap();
        server.erase_disk().unwrap();
        let mut objects = list_stored_objects(self.get_object_directory()).unwrap();
        objects.retain(|object| object.key.ends_with(".delta"));
        assert_eq!(objects.len(), 1);
        let object_server = self.processes.get_node(Role::ObjectServer, 0);
        object_server.stop().await.unwrap();
        let mut content = std::fs::read(&objects[0].path).unwrap();
        content[objects[0].content_offset as usize] ^= 1;
        std::fs::write(&objects[0].path, content).unwrap();
        object_server.start().await.unwrap();
        objects.remove(0).key
    }

    /// Returns `pagestore` with `arguments` split at spaces, and the cluster in its environment.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command(arguments);
        command.env("PAGESTORE_URL", &self.api.url).env("PAGESTORE_TOKEN", &self.api.token);
        command.envs(self.processes.get_ca_file().map(|path| ("PAGESTORE_CA_FILE", path)));
        command
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub async fn run_command(&self, arguments: &str) -> String {
        String::from_utf8(expect_success(&mut self.create_command(arguments)).await.stdout).unwrap()
    }

    pub async fn run_json_command(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json")).await).unwrap()
    }
}

impl Deref for TestCluster {
    type Target = Api;

    fn deref(&self) -> &Api {
        &self.api
    }
}

/// Lists the files under `directory`, ignoring those that disappear meanwhile.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    list_paths(directory).into_iter().filter(|path| !path.is_dir()).collect()
}

pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments.split_whitespace()).stdin(Stdio::null()).kill_on_drop(true);
    command
        .env_remove("PAGESTORE_URL")
        .env_remove("PAGESTORE_TOKEN")
        .env_remove("PAGESTORE_CA_FILE");
    command
}

pub async fn expect_success(command: &mut Command) -> Output {
    let output = command.output().await.unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{}\n{stdout}\n{stderr}", output.status);
    output
}

/// Runs a command that must fail with a message that contains `expected_text`.
pub async fn expect_failure(command: &mut Command, expected_text: &str) -> String {
    let output = tokio::time::timeout(HANG_TIMEOUT, command.output()).await.unwrap().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(matches!(output.status.code(), Some(1 | 2)), "{}: {message}", output.status);
    assert!(message.contains(expected_text), "{expected_text:?} is not in: {message}");
    message
}

pub async fn wait_until<T>(description: &str, mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    let polling = async {
        loop {
            if let Some(value) = poll().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let result = tokio::time::timeout(HANG_TIMEOUT, polling).await;
    result.unwrap_or_else(|_| panic!("timed out waiting until {description}"))
}

fn create_http_client(ca_file: Option<&Path>) -> reqwest::Client {
    let authority =
        ca_file.map(|path| reqwest::Certificate::from_pem(&std::fs::read(path).unwrap()).unwrap());
    let builder = reqwest::Client::builder().no_proxy().tls_certs_only(authority);
    builder.timeout(HANG_TIMEOUT).build().unwrap()
}

/// The HTTP API as a script sees it.
#[derive(Clone)]
pub struct Api {
    pub url: String,
    pub token: String,
    pub http_client: reqwest::Client,
}

impl Api {
    pub fn new(url: &str, token: &str) -> Self {
        let http_client = create_http_client(None);
        Self { url: url.to_owned(), token: token.to_owned(), http_client }
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.to_owned(), ..self.clone() }
    }

    /// Sends `request_line`, such as `GET /v1/servers`, once.
    pub async fn send_raw(&self, request_line: &str, body: impl Into<reqwest::Body>) -> Reply {
        let (method, path) = request_line.split_once(' ').unwrap();
        let url = format!("{}{path}", self.url);
        let mut request = self.http_client.request(method.parse().unwrap(), url).body(body);
        if !self.token.is_empty() {
            request = request.bearer_auth(&self.token);
        }
        let response = request.send().await.unwrap();
        let status = response.status().as_u16();
        Reply {
            request_line: request_line.to_owned(),
            status,
            body: response.bytes().await.unwrap().into(),
        }
    }

    /// Sends a request once. A null `body` is sent as an empty one.
    pub async fn send(&self, request_line: &str, body: &Value) -> Reply {
        let body = match body {
            Value::Null => String::new(),
            Value::Array(lines) if request_line.contains("/streamed-commits") => {
                lines.iter().map(|line| line.to_string() + "\n").collect()
            }
            _ => body.to_string(),
        };
        self.send_raw(request_line, body).await
    }

    /// Sends a request until the reply is not a retryable error.
    pub async fn send_with_retries(&self, request_line: &str, body: &Value) -> Reply {
        wait_until(request_line, async || {
            Some(self.send(request_line, body).await)
                .filter(|reply| ![429, 503].contains(&reply.status))
        })
        .await
    }

    /// Makes a call that must succeed, and returns its JSON result.
    pub async fn call(&self, request_line: &str, body: Value) -> Value {
        serde_json::from_slice(&self.send_with_retries(request_line, &body).await.into_success())
            .unwrap()
    }

    pub async fn get(&self, path: &str) -> Value {
        self.call(&format!("GET {path}"), Value::Null).await
    }

    /// Creates a database of [`PAGE_SIZE`] pages on `server` and opens a writer.
    pub async fn create_database(&self, name: &str, server: &str) -> Value {
        let settings = json!({"page_size": PAGE_SIZE, "server": server});
        let database = self.call(&format!("PUT /v1/databases/{name}"), settings).await;
        let writer =
            self.call(&format!("POST /v1/databases/{name}/writers"), json!({"token": "1"})).await;
        assert_eq!(writer["durable_lsn"], 0);
        database
    }

    pub async fn get_writer_epoch(&self, name: &str) -> u64 {
        self.get(&format!("/v1/databases/{name}")).await["writer_epoch"].as_u64().unwrap()
    }

    /// Commits [`create_increment`], so that the counter at each LSN equals that LSN.
    pub async fn increment_counter(&self, name: &str, lsn: u64) {
        let commit = create_increment(self.get_writer_epoch(name).await, lsn);
        let result = self.call(&format!("POST /v1/databases/{name}/commits"), commit).await;
        assert_eq!(result, json!({"durable_lsn": lsn}));
    }

    pub async fn read_page(&self, name: &str, page: u64, lsn: u64) -> Vec<u8> {
        let request_line = format!("GET /v1/databases/{name}/pages/{page}?lsn={lsn}");
        self.send_with_retries(&request_line, &Value::Null).await.into_success()
    }

    pub async fn assert_counter(&self, name: &str, lsn: u64) {
        assert_eq!(
            self.read_page(name, 0, lsn).await,
            create_counter_page(lsn),
            "{name} at LSN {lsn}"
        );
    }
}

/// Returns a commit that adds 1 to the first integer of page 0. It is not idempotent, so a lost or
/// repeated commit shows.
pub fn create_increment(epoch: u64, lsn: u64) -> Value {
    let records = json!([{"op": "add", "page": 0, "offset": 0, "value": 1}]);
    json!({"epoch": epoch, "previous_lsn": lsn - 1, "lsn": lsn, "page_count": 1, "records": records})
}

pub fn create_counter_page(value: u64) -> Vec<u8> {
    [&value.to_le_bytes()[..], &[0; PAGE_SIZE - 8]].concat()
}

pub fn encode_base64(data: &[u8]) -> String {
    BASE64_STANDARD.encode(data)
}

pub struct Reply {
    request_line: String,
    pub status: u16,
    pub body: Vec<u8>,
}

impl Reply {
    #[track_caller]
    pub fn into_success(self) -> Vec<u8> {
        assert_eq!(self.status, 200, "{}", self.describe());
        self.body
    }

    /// Checks the status and the body of an error, and returns its `error` object.
    #[track_caller]
    pub fn expect_error(&self, code: ErrorCode) -> Value {
        self.expect_code(code.get_http_status(), code.as_str(), code.is_retryable())
    }

    #[track_caller]
    pub fn expect_code(&self, status: u16, code: &str, is_retryable: bool) -> Value {
        assert_eq!(self.status, status, "{}", self.describe());
        let error = serde_json::from_slice::<Value>(&self.body).unwrap()["error"].take();
        assert_eq!(
            (&error["code"], &error["retryable"]),
            (&json!(code), &json!(is_retryable)),
            "{}",
            self.describe()
        );
        assert!(error["message"].as_str().is_some_and(|message| !message.is_empty()));
        error
    }

    #[track_caller]
    pub fn expect_invalid_argument(&self, expected_text: &str) {
        let error = self.expect_error(ErrorCode::InvalidArgument);
        let message = error["message"].as_str().unwrap();
        assert!(
            message.contains(expected_text),
            "{expected_text:?} is not in: {}",
            self.describe()
        );
    }

    fn describe(&self) -> String {
        format!("{:.200} -> {:.600}", self.request_line, String::from_utf8_lossy(&self.body))
    }
}
