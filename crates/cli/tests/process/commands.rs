//! `pagestore db` and `pagestore node`.

use std::{fs::File, io::Write, process::Stdio, time::Duration};

use pagestore_local_cluster::Role;
use pagestore_types::ErrorCode;
use rustix::pty::{self, OpenptFlags};
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;

use crate::stall_probe::StallProbe;
use crate::support::{
    TestCluster, create_command, create_counter_page, encode_base64, expect_failure,
    expect_success, wait_until,
};

#[tokio::test]
async fn database_commands_agree_with_the_http_api() {
    let cluster = TestCluster::start(2).await;
    let created = cluster
        .run_json_command("db create b --page-size 4096 --retention 2h --server server-1")
        .await;
    assert_eq!(created, cluster.get("/v1/databases/b").await);
    assert_eq!([&created["page_size"], &created["retention_s"]], [4096, 7200]);
    let updated = cluster.run_json_command("db update b --retention unlimited --pinned").await;
    assert_eq!((&updated["retention_s"], &updated["is_pinned"]), (&Value::Null, &json!(true)));

    cluster.create_database("a", "server-0").await;
    for lsn in 1..=2 {
        cluster.increment_counter("a", lsn).await;
    }
    assert_eq!(cluster.run_json_command("db list").await, cluster.get("/v1/databases").await);
    assert_eq!(cluster.run_command("db list").await.lines().count(), 3);
    assert!(cluster.run_command("db move a server-1").await.contains("is on server-1"));
    assert_eq!(cluster.run_json_command("db move a --server server-0").await["server"], "server-0");
    for action in ["flush", "compact", "evict"] {
        cluster.run_command(&format!("db {action} a")).await;
    }
    let shown = cluster.run_json_command("db show a").await;
    assert_eq!([&shown["durable_lsn"], &shown["diagnostics"]["flushed_lsn"]], [2, 2]);
    let explanation = cluster.run_command("db show a").await;
    for label in ["commit lag", "flush lag", "layers", "stored", "gate holders", "last error"] {
        assert!(explanation.contains(label), "{explanation}");
    }

    let version = cluster.run_json_command("db version a --lsn 1").await;
    let time_flag = format!("--time {}", version["time"].as_str().unwrap());
    for (flags, expected_value) in [("", 2), ("--lsn 1", 1), (&time_flag, 1)] {
        let output =
            expect_success(&mut cluster.create_command(&format!("db read a 0 {flags}"))).await;
        assert_eq!(output.stdout, create_counter_page(expected_value), "{flags}");
    }
    assert_eq!(
        cluster.run_json_command("db read a 0").await["data"],
        encode_base64(&create_counter_page(2))
    );

    cluster.run_command("db delete a").await;
    let message = expect_failure(&mut cluster.create_command("db show a --json"), "").await;
    assert_eq!(
        serde_json::from_str::<Value>(&message).unwrap()["error"]["code"],
        "database_not_found"
    );
}

#[tokio::test]
async fn branch_rewind_rename_and_undelete_work_as_commands_and_as_http_calls() {
    let cluster = TestCluster::start(1).await;
    for uses_http in [false, true] {
        let run = async |command: &str, request_line: &str, body: Value| match uses_http {
            true => cluster.call(request_line, body).await,
            false => cluster.run_json_command(command).await,
        };
        let parent = cluster.create_database("a", "server-0").await;
        for lsn in 1..=3 {
            cluster.increment_counter("a", lsn).await;
        }
        let time = &cluster.run_json_command("db version a --lsn 2").await["time"];
        let command = format!("db branch a b --time {}", time.as_str().unwrap());
        let branch =
            run(&command, "POST /v1/databases/a/branches", json!({"name": "b", "time": time}))
                .await;
        assert_eq!((&branch["parent_id"], &branch["durable_lsn"]), (&parent["id"], &json!(2)));

        let rewound =
            run("db rewind a --lsn 1", "POST /v1/databases/a/rewind", json!({"lsn": 1})).await;
        let repetition = "db rewind a --lsn 1 --expected-lsn 3";
        expect_failure(&mut cluster.create_command(repetition), "lsn_conflict").await;
        assert_eq!((&rewound["id"], &rewound["durable_lsn"]), (&parent["id"], &json!(4)));
        let renamed = run("db rename a c", "PATCH /v1/databases/a", json!({"name": "c"})).await;
        assert_eq!(renamed["id"], parent["id"]);

        let deletion = run("db delete c", "DELETE /v1/databases/c", Value::Null).await;
        let listing = run("db list --deleted", "GET /v1/deleted-databases", Value::Null).await;
        assert_eq!(listing["databases"][0]["purge_time"], deletion["purge_time"].as_str().unwrap());
        let undeleted = run("db undelete c", "POST /v1/databases/c/undelete", Value::Null).await;
        assert_ne!(undeleted["id"], parent["id"]);
        assert_eq!(cluster.read_page("c", 0, 3).await, create_counter_page(3));
        assert_eq!(cluster.read_page("c", 0, 4).await, create_counter_page(1));

        let format_purge = |name: &str, database: &Value| {
            format!(
                "DELETE /v1/databases/{name}?purge=true&id={}",
                database["id"].as_str().unwrap()
            )
        };
        let purge = run("db delete c --purge", &format_purge("c", &undeleted), Value::Null).await;
        assert_eq!(purge, json!({"remaining_branches": ["b"]}));
        cluster.increment_counter("b", 3).await;
        cluster.assert_counter("b", 3).await;
        assert_eq!(
            run("db delete b --purge", &format_purge("b", &branch), Value::Null).await,
            json!({})
        );
    }
    expect_failure(&mut cluster.create_command("db rewind a"), "--lsn").await;
}

#[tokio::test]
async fn node_commands_drain_and_activate_a_server() {
    let cluster = TestCluster::start(2).await;
    cluster.create_database("a", "server-0").await;
    assert!(cluster.run_command("node drain server-0").await.contains("server-0 is drained"));
    assert_eq!(cluster.run_json_command("node list").await["servers"][1]["database_count"], 1);
    // On a busy machine, a late heartbeat makes a server `unreachable` for a moment.
    wait_until("the activation reports the state active", async || {
        let server = cluster.run_json_command("node activate server-0").await;
        assert_ne!(server["state"], "drained");
        (server["state"] == "active").then_some(())
    })
    .await;
    wait_until("both servers are active", async || {
        (cluster.run_command("node list").await.matches(" active ").count() == 2).then_some(())
    })
    .await;
    expect_failure(&mut cluster.create_command("node remove server-1"), "server-1").await;
}

#[tokio::test]
async fn the_drain_of_a_silent_server_reports_that_it_is_drained() {
    let cluster = TestCluster::start(2).await;
    cluster.processes.get_server(0).send_signal(pagestore_local_cluster::Signal::STOP).unwrap();
    wait_until("server-0 is silent", async || {
        let listing = cluster.run_json_command("node list").await;
        (listing["servers"][0]["state"] != "active").then_some(())
    })
    .await;
    let output = cluster.run_command("node drain server-0").await;
    assert!(output.contains("server-0 is drained, and "), "{output}");
}

#[tokio::test]
async fn protected_database_is_not_deleted() {
    let cluster = TestCluster::start(1).await;
    cluster.run_command("db create a --protected").await;
    expect_failure(&mut cluster.create_command("db delete a --yes"), "deletion protection").await;
    cluster
        .send("DELETE /v1/databases/a", &Value::Null)
        .await
        .expect_error(ErrorCode::PermissionDenied);
    cluster.run_command("db update a --protected false").await;
    cluster.run_command("db delete a").await;
}

/// Runs a command whose standard input is a terminal on which `answer` has been typed.
async fn run_on_terminal(cluster: &TestCluster, arguments: &str, answer: &str) -> bool {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let mut keyboard = File::from(pty::openpt(flags).unwrap());
    pty::unlockpt(&keyboard).unwrap();
    let terminal = pty::ioctl_tiocgptpeer(&keyboard, flags).unwrap();
    writeln!(keyboard, "{answer}").unwrap();
    cluster.create_command(arguments).stdin(terminal).output().await.unwrap().status.success()
}

#[tokio::test]
async fn terminal_user_confirms_a_delete_and_a_shorter_retention() {
    let cluster = TestCluster::start(1).await;
    cluster.run_command("db create a --retention 100").await;
    for (arguments, answer, expected_retention_s) in [
        ("db update a --retention 50", "no", 100),
        ("db update a --retention 200", "no", 200),
        ("db update a --retention 50", "a", 50),
        ("db update a --retention 40 --yes", "no", 40),
        ("db delete a", "yes", 40),
    ] {
        run_on_terminal(&cluster, arguments, answer).await;
        assert_eq!(
            cluster.get("/v1/databases/a").await["retention_s"],
            expected_retention_s,
            "{arguments}"
        );
    }
    let expected = cluster.get("/v1/databases/a").await;
    let update = "db update a --retention 30 --max-reads-per-s 5 --pinned";
    assert!(!run_on_terminal(&cluster, update, "no").await);
    assert_eq!(cluster.get("/v1/databases/a").await, expected);
    assert!(run_on_terminal(&cluster, "db delete a", "a").await);
    assert_eq!(cluster.get("/v1/databases").await["databases"], json!([]));
}

#[tokio::test]
async fn inspect_prints_every_stored_object_and_refuses_a_corrupt_one() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    cluster.run_command("db flush a").await;
    let create_inspect_command = |key: &str| {
        let mut command = create_command(&format!("inspect {key} --object-dir"));
        command.arg(cluster.get_object_directory());
        command
    };
    // With the writers killed, the log keeps its segments and no object changes.
    let writers = [Role::Controller, Role::Server].map(|role| cluster.processes.get_node(role, 0));
    for node in writers {
        node.kill().await.unwrap();
    }
    let listing =
        String::from_utf8(expect_success(&mut create_inspect_command("")).await.stdout).unwrap();
    for kind in ["cluster", "catalog/", "/header", ".segment", "/manifest", ".delta"] {
        let line = listing.lines().find(|line| line.contains(kind)).expect(kind);
        let key = line.split(' ').next().unwrap();
        let output = expect_success(&mut create_inspect_command(key)).await;
        assert!(serde_json::from_slice::<Value>(&output.stdout).unwrap().is_object(), "{key}");
    }
    let key = cluster.corrupt_layer_object().await;
    expect_failure(&mut create_inspect_command(&key), "checksum").await;
    expect_failure(&mut create_command("inspect Cargo.toml"), "cannot decode Cargo.toml").await;
}

#[tokio::test]
async fn completions_cover_generated_options() {
    let script = expect_success(&mut create_command("completions bash")).await.stdout;
    assert!(String::from_utf8(script).unwrap().contains("--s3-secret-access-key-file"));
}

#[tokio::test]
async fn ci_workload_passes() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command("bench --report report.json --data-dir .");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/ci.toml"));
    let stall_probe = StallProbe::start(directory.path());
    let output = command.current_dir(&directory).output().await.unwrap();
    let limit_ms = stall_probe.compute_latency_limit_ms();
    println!(
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr)
    );
    let report = std::fs::read(directory.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["violations"], json!({}));
    assert!(report["verified_page_count"].as_u64().unwrap() > 0);
    assert!(
        report["thresholds"].as_array().unwrap().iter().all(|threshold| threshold["holds"] == true)
    );
    // The workload's own limits only end a hang.
    let latencies = ["reads", "commits"].map(|name| (name, &report[name]["latency_ms"]));
    assert_eq!(report["events"][0]["name"], "moves");
    for (name, summary) in [latencies[0], latencies[1], ("moves", &report["events"][0]["pause_ms"])]
    {
        let latency_ms = summary["max"].as_f64().unwrap();
        assert!(latency_ms <= limit_ms, "{name} took {latency_ms} ms; the limit is {limit_ms} ms");
    }
    // Without the right to create cgroups the limits are not enforced, which is not a pass.
    assert_eq!(output.status.success(), report["deviations"] == json!([]));
}

#[tokio::test]
async fn bench_wrapper_applies_the_limits_or_does_not_execute_the_node() {
    let cpu = *pagestore_platform::list_allowed_cpus().unwrap().last().unwrap();
    let prefix = format!("bench exec-node --cpus={cpu} --runner-pid={}", std::process::id());
    let directory = tempfile::tempdir().unwrap();
    let create_wrapper = |arguments| {
        let mut command = create_command(&format!("{prefix} {arguments}"));
        command.current_dir(&directory);
        command
    };
    let arguments = "--cgroup-dir=. -- cat cgroup.procs /proc/self/status";
    expect_failure(&mut create_wrapper(arguments), "cannot join the memory cgroup").await;
    File::create(directory.path().join("cgroup.procs")).unwrap();
    let output = expect_success(&mut create_wrapper(arguments)).await;
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.starts_with("0Name:"), "{text}");
    assert!(text.contains(&format!("Cpus_allowed_list:\t{cpu}\n")), "{text}");

    expect_failure(&mut create_wrapper("-- ./missing"), "cannot execute ./missing").await;
    let mut orphan =
        create_command(&format!("bench exec-node --cpus={cpu} --runner-pid=0 -- true"));
    expect_failure(&mut orphan, "cannot bind to the parent process 0").await;
}

#[tokio::test]
async fn node_of_the_bench_wrapper_dies_with_its_parent() {
    let cpu = pagestore_platform::list_allowed_cpus().unwrap()[0];
    let script = format!(
        r#""$0" bench exec-node --cpus={cpu} --runner-pid=$$ -- sh -c 'echo; exec sleep 120' & wait"#
    );
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_pagestore")]).stdout(Stdio::piped());
    let mut parent = command.kill_on_drop(true).spawn().unwrap();
    let mut node_output = parent.stdout.take().unwrap();
    assert_eq!(node_output.read_u8().await.unwrap(), b'\n');
    parent.kill().await.unwrap();
    let result = tokio::time::timeout(Duration::from_secs(30), node_output.read_u8()).await;
    let error = result.expect("the node closes its output within 30 s").unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn limit_and_usage_commands_agree_with_the_http_api() {
    let cluster = TestCluster::start(1).await;
    let defaults = cluster.run_json_command("cluster defaults --retention 1h").await;
    assert_eq!(defaults, cluster.get("/v1/cluster/defaults").await);
    assert!(cluster.run_command("cluster defaults").await.contains("3600 s"));
    let created = cluster.run_json_command("db create b --retention unlimited").await;
    assert_eq!(created["retention_s"], Value::Null);
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    cluster.run_command("db update a --max-size 1MiB --max-reads-per-s 50").await;
    let updated = cluster.run_json_command("db update a --max-reads-per-s none").await;
    assert_eq!(
        [&updated["max_size_bytes"], &updated["max_reads_per_s"]],
        [&json!(1 << 20), &Value::Null]
    );
    assert!(cluster.run_command("db show a").await.contains("size 1.0 MiB"));
    expect_failure(&mut cluster.create_command("db update a --max-size 800"), "has no unit").await;

    cluster.run_json_command("db read a 0").await;
    let usage = cluster.run_json_command("db usage").await;
    assert_eq!(usage, cluster.get("/v1/usage").await);
    assert_eq!(usage["databases"][0]["read_count"], 1);
    assert_eq!(cluster.run_command("db usage").await.lines().count(), 3);
}
