//! After a rewind, PostgreSQL continues its WAL archive on a new timeline.

use std::{collections::BTreeMap, fs, ops::RangeInclusive, time::Duration};

use futures::{StreamExt, stream};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use tokio::time::sleep;

use super::support::{ComputeNode, get_durable_lsn, start_cluster};
use crate::support::{TestCluster, expect_failure};

/// Defines the functions of each script. `archive_wal` returns once the archive has all WAL.
const FUNCTIONS: &str = r#"export PGHOST=$PWD PGPORT=5432
    run_query() { psql -XAtqc "$1"; }
    start_server() {
        postgres -D ${1:-mount/data} -k $PGHOST --listen_addresses= ${OPTION:+"$OPTION"} &
        until test "$(run_query 'SELECT pg_is_in_recovery()' 2>/dev/null)" = f; do kill -0 $!; sleep 0.05; done
    }
    stop_server() { kill -INT $!; wait $!; }
    print_timeline() { run_query 'SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)'; }
    print_names() { run_query "SELECT string_agg(name, ' ') FROM names"; }
    add_name() { run_query "INSERT INTO names VALUES ('$1')"; }
    archive_wal() {
        segment=$(run_query 'SELECT pg_walfile_name(pg_switch_wal())')
        until test -e archive/$segment; do sleep 0.05; done
    }
"#;

/// It keeps each file that it would overwrite with other content in `conflicts`.
const ARCHIVE_COMMAND: &str = "cd $PWD; test ! -e paused && \
    if test -e archive/%f; then cmp mount/data/%p archive/%f || cp mount/data/%p conflicts; \
    else cp mount/data/%p partial && mv partial archive/%f; fi";

struct ArchivingServer<'a> {
    cluster: &'a TestCluster,
    node: ComputeNode<'a>,
}

impl<'a> ArchivingServer<'a> {
    /// The table `names` has the row `base`, and the directory `backup` has a base backup.
    async fn initialize(cluster: &'a TestCluster) -> Self {
        let server = Self { cluster, node: ComputeNode::new(cluster) };
        let script = format!(
            "mkdir archive conflicts; initdb --wal-segsize 1 --no-locale mount/data >&2
            echo \"archive_mode = on\narchive_command = '{ARCHIVE_COMMAND}'\" >> mount/data/postgresql.conf
            start_server; run_query 'CREATE TABLE names (name text)'; add_name base
            pg_basebackup -D backup --checkpoint fast --no-sync; stop_server"
        );
        server.run_script(&script).await;
        server
    }

    async fn run_script(&self, script: &str) -> String {
        let script = format!("{FUNCTIONS}{script}");
        self.node.run_script("data --user postgres", &script).await
    }

    async fn get_lsn(&self) -> u64 {
        get_durable_lsn(self.cluster, "data").await
    }

    async fn rewind_volume(&self, lsn: u64) {
        self.cluster.run_command(&format!("db rewind data --lsn {lsn}")).await;
    }

    /// Restores the base backup with `settings`, and returns its names.
    async fn restore_from_archive(&self, settings: &str) -> String {
        let script = format!(
            "rm -rf restored; cp -a backup restored; touch restored/recovery.signal
            echo \"archive_mode = off\nrestore_command = 'cp $PWD/archive/%f %p'\n{settings}\" >> restored/postgresql.conf
            start_server restored; print_names; stop_server; ls conflicts"
        );
        self.run_script(&script).await
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn each_rewind_starts_the_next_timeline_and_the_archive_restores_all_of_them() {
    let cluster = start_cluster().await;
    let server = ArchivingServer::initialize(&cluster).await;
    // These settings of an earlier restore must not apply. The end of the command kills the server.
    let script = r#"echo "restore_command = 'cp $PWD/archive/%f %p'
        recovery_target_name = unknown
        archive_cleanup_command = 'rm $PWD/archive/*'" >> mount/data/postgresql.auto.conf"#;
    server.run_script(script).await;
    let clean_lsn = server.get_lsn().await;
    server.run_script("start_server; add_name early").await;
    let crashed_lsn = server.get_lsn().await;
    let add_name = async |name: &str| {
        let script = format!(
            "start_server; print_timeline; add_name {name}; run_query \"SELECT FROM pg_create_restore_point('{name}')\"
            add_name last; archive_wal; print_names; stop_server"
        );
        server.run_script(&script).await
    };
    assert_eq!(add_name("first").await, "00000001\nbase early first last\n");
    let first_lsn = server.get_lsn().await;
    for (lsns, name, expected_output) in [
        (&[crashed_lsn][..], "second", "00000002\nbase early second last\n"),
        (&[crashed_lsn], "third", "00000003\nbase early third last\n"),
        (&[first_lsn, clean_lsn], "fourth", "00000004\nbase fourth last\n"),
        (&[first_lsn], "fifth", "00000005\nbase early first last fifth last\n"),
        (&[], "sixth", "00000005\nbase early first last fifth last sixth last\n"),
    ] {
        for &lsn in lsns {
            server.rewind_volume(lsn).await;
            server.run_script("true").await;
        }
        assert_eq!(add_name(name).await, expected_output);
    }
    let script =
        "cd mount/data; test ! -e recovery.signal; grep -c pagestore postgresql.auto.conf || true";
    assert_eq!(server.run_script(script).await, "0\n");
    let expected_names = "base early first last fifth last sixth last\n";
    assert_eq!(server.restore_from_archive("").await, expected_names);
    for (timeline, name, expected_names) in [
        (1, "first", "base early first\n"),
        (2, "second", "base early second\n"),
        (3, "third", "base early third\n"),
        (4, "fourth", "base fourth\n"),
    ] {
        let settings = format!(
            "recovery_target_timeline = {timeline}\nrecovery_target_name = {name}\nrecovery_target_action = promote"
        );
        assert_eq!(server.restore_from_archive(&settings).await, expected_names);
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn new_timeline_starts_after_a_crash_at_any_lsn_of_the_first_start() {
    let cluster = start_cluster().await;
    let server = ArchivingServer::initialize(&cluster).await;
    server.run_script("start_server; add_name early").await;
    server.rewind_volume(server.get_lsn().await).await;
    let first_lsn = server.get_lsn().await;
    server.run_script("start_server").await;
    let lsns = first_lsn..=server.get_lsn().await;
    // Timeline 2 is used up once it has a history file, although `pg_control` names it only later.
    check_timelines_after_crashes(&cluster, lsns.clone(), [2, 3, 2]).await;

    // In this version, the checkpoint that starts timeline 2 looks like that of a shutdown.
    let script =
        "pg_controldata mount/data | grep -cE 'state: +shut down$| TimeLineID: +2$' || true";
    let outputs = run_in_each_version(&cluster, lsns, script).await;
    server.rewind_volume(outputs.into_iter().find(|it| it.1 == "2\n").unwrap().0).await;
    let first_lsn = server.get_lsn().await;
    server.run_script("start_server").await;
    check_timelines_after_crashes(&cluster, first_lsn..=server.get_lsn().await, [3, 4, 3]).await;
}

/// A past version is the state after a crash at its LSN.
async fn run_in_each_version(
    cluster: &TestCluster,
    lsns: RangeInclusive<u64>,
    script: &str,
) -> BTreeMap<u64, String> {
    let run_script = async |lsn| {
        let arguments = format!("data --user postgres --allow-write . --lsn {lsn}");
        (lsn, ComputeNode::new(cluster).run_script(&arguments, script).await)
    };
    stream::iter(lsns).map(run_script).buffer_unordered(4).collect().await
}

async fn check_timelines_after_crashes(
    cluster: &TestCluster,
    lsns: RangeInclusive<u64>,
    expected_timelines: [u32; 3],
) {
    // A checkpoint would archive each segment without a status, although it is incomplete.
    // A killed server would leave its System V segment, which concurrent starts can take for one in use.
    let script = format!(
        "{FUNCTIONS}start_server; print_timeline; print_names; cd mount/data/pg_wal
        for name in $(ls | grep -E '^.{{24}}$' | grep -v ^$(print_timeline)); do
            test -e archive_status/$name.done || test -e archive_status/$name.ready || echo $name
        done
        stop_server"
    );
    let outputs = run_in_each_version(cluster, lsns, &script).await;
    let mut distinct_outputs = Vec::from_iter(outputs.values());
    distinct_outputs.dedup();
    let expected_outputs = expected_timelines.map(|it| format!("{it:08X}\nbase early\n"));
    assert_eq!(distinct_outputs, expected_outputs.each_ref(), "{outputs:?}");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn timeline_switch_keeps_the_segments_that_are_not_archived_yet() {
    let cluster = start_cluster().await;
    let server = ArchivingServer::initialize(&cluster).await;
    let script = "touch paused; start_server
        for name in first second third; do add_name $name; run_query 'SELECT FROM pg_switch_wal(); CHECKPOINT'; done";
    server.run_script(script).await;
    server.rewind_volume(server.get_lsn().await).await;
    let script =
        "start_server; until test $(run_query 'SHOW wal_keep_size') = 0; do sleep 0.05; done
        rm paused; add_name last; archive_wal; stop_server";
    server.run_script(script).await;
    assert_eq!(server.restore_from_archive("").await, "base first second third last\n");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn rewind_skips_a_timeline_that_postgresql_has_started_by_itself() {
    let cluster = start_cluster().await;
    let server = ArchivingServer::initialize(&cluster).await;
    let lsn = server.get_lsn().await;
    let script = "touch mount/data/recovery.signal; echo restore_command = false >> mount/data/postgresql.conf
        start_server; add_name promoted; archive_wal; print_timeline";
    assert_eq!(server.run_script(script).await, "00000002\n");
    server.rewind_volume(lsn).await;
    assert_eq!(server.run_script("start_server; print_timeline").await, "00000003\n");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn rewind_changes_neither_a_standby_nor_a_server_with_the_minimal_wal_level() {
    let cluster = start_cluster().await;
    let server = ArchivingServer::initialize(&cluster).await;
    let script = "cp -a backup mount/standby; touch mount/standby/standby.signal
        printf 'archive_mode = off\nwal_level = minimal\nmax_wal_senders = 0\n' >> mount/data/postgresql.conf
        start_server; add_name minimal";
    server.run_script(script).await;
    server.rewind_volume(server.get_lsn().await).await;
    let script =
        "test ! -e mount/standby/recovery.signal; start_server; print_timeline; print_names";
    assert_eq!(server.run_script(script).await, "00000001\nbase minimal\n");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn start_that_overrides_the_timeline_switch_is_refused_and_loses_nothing() {
    let cluster = start_cluster().await;
    let server = ArchivingServer::initialize(&cluster).await;
    let restore_option = "OPTION=\"--restore_command=cp $PWD/archive/%f %p\"";
    server.run_script(&format!("{restore_option}; start_server; add_name kept")).await;
    let lsn = server.get_lsn().await;
    server.run_script("start_server; add_name discarded; archive_wal; stop_server").await;
    server.rewind_volume(lsn).await;
    let print_setting = "echo \"restore_command = 'cp $PWD/archive/%f %p'\"";
    for (preparation, expected_error) in [
        (restore_option, "an option of its command sets restore_command"),
        ("OPTION=--wal-keep-size=1", "an option of its command sets wal_keep_size"),
        ("OPTION=--recovery_target=immediate", "multiple recovery targets"),
        (&format!("{print_setting} >> mount/data/postgresql.auto.conf"), "sets restore_command"),
        (&format!("{print_setting} > mount/data/postgresql.auto.conf; sync mount"), "was removed"),
    ] {
        let script = format!("{FUNCTIONS}{preparation}; start_server; print_names >&2");
        let mut command = server.node.create_command("data --user postgres", &script);
        expect_failure(&mut command, expected_error).await;
    }
    // The options of later starts are free, even within one instance.
    let script = format!(
        "start_server; print_timeline; stop_server
        {restore_option}; start_server; add_name last; archive_wal; print_names; stop_server"
    );
    assert_eq!(server.run_script(&script).await, "00000002\nbase kept last\n");
    assert_eq!(server.restore_from_archive("").await, "base kept last\n");
}

/// A directory in place of this file makes the checkpoint at the end of the recovery fail.
const CHECKPOINT_FILE: &str = "mount/data/pg_logical/replorigin_checkpoint.tmp";

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn restart_within_the_instance_repeats_an_interrupted_timeline_switch() {
    let cluster = start_cluster().await;
    let server = ArchivingServer::initialize(&cluster).await;
    server.run_script("start_server; add_name kept").await;
    let lsn = server.get_lsn().await;
    server.run_script("start_server; add_name discarded; archive_wal; stop_server").await;
    server.rewind_volume(lsn).await;
    let script = format!(
        "mkdir {CHECKPOINT_FILE}
        postgres -D mount/data -k $PGHOST --listen_addresses= --restart_after_crash=off || true
        test -e mount/data/pg_wal/00000002.history; rmdir {CHECKPOINT_FILE}
        start_server; print_timeline; add_name last; archive_wal; stop_server
        test ! -e mount/data/recovery.signal; ls conflicts"
    );
    assert_eq!(server.run_script(&script).await, "00000003\n");
    assert_eq!(server.restore_from_archive("").await, "base kept last\n");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn postmaster_repeats_a_timeline_switch_after_a_crash_of_its_checkpointer() {
    let cluster = start_cluster().await;
    let server = ArchivingServer::initialize(&cluster).await;
    let lsn = server.get_lsn().await;
    server.run_script("start_server; add_name discarded; archive_wal; stop_server").await;
    server.rewind_volume(lsn).await;
    let script = format!(
        "mkdir {CHECKPOINT_FILE}
        (until grep -qs reinitializing server.log; do sleep 0.05; done; rmdir {CHECKPOINT_FILE}) &
        start_server 2> server.log; test $((0x$(print_timeline))) -gt 2
        ls mount/data/pg_wal/archive_status | grep -E \"^$(print_timeline).{{16}}.done\" || true
        add_name last; archive_wal; stop_server"
    );
    assert_eq!(server.run_script(&script).await, "", "an incomplete segment counts as archived");
    assert_eq!(server.restore_from_archive("").await, "base last\n");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
#[should_panic = "pg_ctl has returned during the recovery"]
async fn pg_ctl_waits_for_the_end_of_the_timeline_switch() {
    let cluster = start_cluster().await;
    let server = ArchivingServer::initialize(&cluster).await;
    server.rewind_volume(server.get_lsn().await).await;
    // This recovery never ends, so `pg_ctl` must report its timeout.
    let script = format!(
        "mkdir {CHECKPOINT_FILE}
        pg_ctl start -st 60 -D mount/data -l server.log -o \"-k $PGHOST --listen_addresses=\" || echo failed"
    );
    let output = server.run_script(&script).await;
    assert_eq!(output, "failed\n", "pg_ctl has returned during the recovery");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
#[should_panic = "the timeline was used before"]
async fn promotion_after_a_rewind_to_a_standby_starts_an_unused_timeline() {
    let cluster = start_cluster().await;
    let server = ArchivingServer::initialize(&cluster).await;
    server.run_script("touch mount/data/standby.signal").await;
    let lsn = server.get_lsn().await;
    let script =
        "(until run_query 'SELECT FROM pg_promote()'; do sleep 0.05; done) >/dev/null 2>&1 &
        start_server; print_timeline";
    assert_eq!(server.run_script(script).await, "00000002\n");
    server.rewind_volume(lsn).await;
    assert_eq!(server.run_script(script).await, "00000003\n", "the timeline was used before");
}

/// `VOLUME_REWIND_SEED_COUNT` adds seeds.
#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn random_rewinds_and_kills_overwrite_no_archived_file() {
    let seed_count = std::env::var("VOLUME_REWIND_SEED_COUNT").map_or(1, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        let (cluster, mut random) = (start_cluster().await, StdRng::seed_from_u64(seed));
        let mut server = ArchivingServer::initialize(&cluster).await;
        let first_lsn = server.get_lsn().await;
        for index in 0..8 {
            server.rewind_volume(random.random_range(first_lsn..=server.get_lsn().await)).await;
            if random.random() {
                let script = format!("{FUNCTIONS}echo starting; start_server; wait");
                let node = &mut server.node;
                node.spawn_process(node.create_command("data --user postgres", &script));
                node.wait_for_output("starting").await;
                sleep(Duration::from_millis(random.random_range(0..300))).await;
                node.stop_process(Signal::KILL).await;
            }
            server.run_script(&format!("start_server; add_name name_{index}; archive_wal")).await;
        }
        let names = server.run_script("start_server; print_names; stop_server").await;
        assert_eq!(server.restore_from_archive("").await, names, "seed {seed}");
        assert_eq!(
            fs::read_dir(server.node.directory.path().join("conflicts")).unwrap().count(),
            0
        );
    }
}
