//! A branch or a past version reaches no file of its original, although it inherits its absolute paths.

use std::fs;

use rustix::process::{Pid, Signal};
use tokio::process::Command;

use super::support::{
    ComputeNode, get_durable_lsn, read_process_state, start_cluster, unshare_mounts,
};
use crate::support::{expect_failure, expect_success, wait_until};

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn command_of_a_copy_cannot_use_the_mount_of_its_original() {
    let cluster = start_cluster().await;
    let (mut original, node) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let script =
        "mkdir mount/files; echo original > mount/files/table; ln -s $PWD/mount/files mount/link";
    original.run_script("data", script).await;
    let past_version = format!("data --lsn {}", get_durable_lsn(&cluster, "data").await);
    cluster.run_command("db branch data branch").await;
    original.mount_volume("data").await;
    // Landlock would hide a write that the original's mount accepts.
    for arguments in ["branch", "branch --no-trace", &past_version] {
        let arguments = &format!("{arguments} --allow-write /");
        for script in [
            "cat mount/link/table",
            "ls mount/link/",
            "rm mount/link/table",
            "mv mount/link/table mount/link/other",
            "chmod 0 mount/link/table",
            "touch mount/link/new",
        ] {
            expect_failure(&mut node.create_command(arguments, script), "Permission denied").await;
        }
    }
    cluster.run_command("volume create unrelated").await;
    let script = format!("cat {}/files/*", original.mount_point.display());
    assert_eq!(node.run_script("unrelated", &script).await, "original\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn links_of_a_copied_data_directory_lead_to_its_own_files_or_nowhere() {
    let cluster = start_cluster().await;
    let (mut original, node) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let script = "mkdir -p mount/data/pg_tblspc mount/wal mount/space local; ln -s mount alias; \
                  echo original | tee mount/wal/file mount/space/file local/file mount/data/PG_VERSION; \
                  ln -s $PWD/alias/wal mount/data/pg_wal; ln -s $PWD/local/file mount/data/server.crt; \
                  ln -s $PWD/mount/space mount/data/pg_tblspc/1; ln -s $PWD/local mount/data/pg_tblspc/2";
    original.run_script("data", script).await;
    let past_version = format!("data --lsn {}", get_durable_lsn(&cluster, "data").await);
    cluster.run_command("db branch data branch").await;
    original.mount_volume("data").await;
    let script = "cd mount/data; echo copy > pg_wal/file; echo copy > pg_tblspc/1/file; \
                  test ! -e pg_tblspc/2; cat ../wal/file ../space/file server.crt";
    for arguments in [&past_version, "branch", "branch"] {
        assert_eq!(node.run_script(arguments, script).await, "copy\ncopy\noriginal\n");
    }
    node.run_script("branch --allow-write .", "mkdir own; ln -sfn $PWD/own mount/data/pg_tblspc/2")
        .await;
    node.run_script(
        "branch --allow-write own",
        "touch mount/data/pg_tblspc/2/file; test -e own/file",
    )
    .await;
    for link in ["pg_wal", "pg_tblspc/1", "pg_tblspc/2"] {
        let path = original.mount_point.join("data").join(link).join("file");
        assert_eq!(fs::read_to_string(path).unwrap(), "original\n");
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn replay_of_a_tablespace_creation_restores_no_link_of_the_original() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script = "mkdir -p mount/pg_tblspc local own; touch mount/PG_VERSION; ln -s $PWD/local mount/pg_tblspc/1";
    node.run_script("data", script).await;
    cluster.run_command("db branch data branch").await;
    let program = "import os, pathlib, sys
pathlib.Path('/proc/self/comm').write_text(sys.argv[1])
os.unlink('mount/pg_tblspc/1')
os.symlink(os.path.abspath('local'), 'mount/pg_tblspc/1')
print(os.path.basename(os.readlink('mount/pg_tblspc/1')))";
    let replay = node.write_program(program);
    for (script, expected_target) in [
        (format!("{replay} postgres"), "local.disabled-in-copy\n"),
        (format!("ln -sfn $PWD/own mount/pg_tblspc/1; {replay} postgres"), "own\n"),
        (format!("{replay} postgres"), "own\n"),
        (format!("{replay} operator"), "local\n"),
    ] {
        assert_eq!(node.run_script("branch", &script).await, expected_target, "{script}");
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn tablespace_map_relocates_a_tablespace_but_not_to_a_directory_of_the_original() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script = "mkdir -p mount/pg_tblspc mount/space source local; touch mount/PG_VERSION; \
                  ln -s $PWD/source mount/pg_tblspc/1; ln -s $PWD/source mount/pg_tblspc/2; \
                  printf '1 %s\\n2 %s\\n' $PWD/mount/space $PWD/local > mount/tablespace_map";
    node.run_script("data", script).await;
    cluster.run_command("db branch data branch").await;
    let program = "import os, pathlib
pathlib.Path('/proc/self/comm').write_text('postgres')
for name, target in map(str.split, open('mount/tablespace_map')):
    os.unlink(f'mount/pg_tblspc/{name}')
    os.symlink(target, f'mount/pg_tblspc/{name}')
    print(os.path.basename(os.readlink(f'mount/pg_tblspc/{name}')))";
    let restore = node.write_program(program);
    assert_eq!(node.run_script("data", &restore).await, "space\nlocal\n");
    assert_eq!(node.run_script("branch", &restore).await, "space\nlocal.disabled-in-copy\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn undeleted_volume_is_a_copy_only_if_it_was_one_before() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script =
        "mkdir mount/pg_tblspc local; touch mount/PG_VERSION; ln -s $PWD/local mount/pg_tblspc/1";
    node.run_script("data", script).await;
    cluster.run_command("db branch data branch").await;
    for (name, expected_target) in [("data", "local\n"), ("branch", "local.disabled-in-copy\n")] {
        cluster.run_command(&format!("db delete {name} --yes")).await;
        cluster.run_command(&format!("db undelete {name}")).await;
        let target = node.run_script(name, "basename $(readlink mount/pg_tblspc/1)").await;
        assert_eq!(target, expected_target);
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn links_of_a_copy_are_isolated_at_any_depth_and_behind_other_links() {
    let cluster = start_cluster().await;
    let (mut original, node) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let script = "data=mount/var/lib/postgresql/15/data; mkdir -p $data/pg_tblspc $data/base mount/own local/space
        touch $data/PG_VERSION; ln -s $PWD/local mount/scratch; ln -s $PWD/mount/own mount/alias
        ln -s $PWD/local $data/base/pgsql_tmp; ln -s ../../../../../scratch $data/pg_wal
        ln -s $PWD/mount/scratch/space $data/pg_tblspc/1; ln -s ../../../../../../alias $data/pg_tblspc/2";
    original.run_script("data", script).await;
    cluster.run_command("db branch data branch").await;
    original.mount_volume("data").await;
    let script = "cd mount/var/lib/postgresql/15/data
        for link in base/pgsql_tmp pg_wal pg_tblspc/1; do test ! -e $link; test -h $link; done
        touch pg_tblspc/2/file; ls ../../../../../own";
    assert_eq!(node.run_script("branch", script).await, "file\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn links_of_a_copy_are_isolated_below_linked_directories_and_in_tablespaces() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script = "mkdir -p local mount/data mount/links mount/relations mount/space/PG_15_1
        local_directory=$PWD/local; cd mount; touch data/PG_VERSION
        ln -s ../links data/pg_tblspc; ln -s ../relations data/base; ln -s ../space links/2
        for link in links/1 relations/pgsql_tmp space/PG_15_1/pgsql_tmp space/other; do ln -s $local_directory $link; done";
    node.run_script("data", script).await;
    cluster.run_command("db branch data branch").await;
    let script = "cd mount/data
        for link in pg_tblspc/1 base/pgsql_tmp pg_tblspc/2/PG_15_1/pgsql_tmp ../space/other; do basename $(readlink $link); done";
    let expected_targets = "local.disabled-in-copy\n".repeat(3) + "local\n";
    assert_eq!(node.run_script("branch", script).await, expected_targets);
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn links_of_a_copy_are_isolated_in_every_directory_that_an_engine_writes() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let isolated_links = "data/inner/pg_tblspc/1 data/old/15/main/pg_wal data/base/5/16384.1 data/global/1262 \
        data/log data/pg_logical/snapshots wal/archive_status space/PG_15_1/5/16385 space/PG_15_1/nested/pg_wal \
        mariadb/shop mariadb/sales/orders.MYD mysql/ib_logfile0";
    let retained_links = "data/certs data/server.key data/inner/pg_hba.conf data/conf.d/local data/old/python \
        mariadb/server-cert.pem mariadb/ssl/key.pem bin/python";
    let script = format!(
        "mkdir -p local/child; local_directory=$PWD/local; cd mount
        for link in {isolated_links} {retained_links}; do mkdir -p $(dirname $link); ln -s $local_directory $link; done
        for path in data data/inner data/old/15/main data/base/5 space/PG_15_1/nested; do touch $path/PG_VERSION; done
        touch mariadb/aria_log_control mysql/ibdata1; mkdir data/pg_tblspc
        ln -s ../wal data/pg_wal; ln -s ../../space data/pg_tblspc/2; ln -s . wal/cycle
        ln -s $local_directory/child scratch; ln -s ../scratch/.. data/pg_xact; test -e data/pg_xact/child"
    );
    node.run_script("data", &script).await;
    let past_version = format!("data --lsn {}", get_durable_lsn(&cluster, "data").await);
    cluster.run_command("db branch data branch").await;
    let script = format!(
        "cd mount; for link in {isolated_links} data/pg_xact {retained_links}; do test ! -e $link/child || echo $link; done"
    );
    for arguments in ["branch", &past_version] {
        let output = node.run_script(arguments, &script).await;
        assert_eq!(output.replace('\n', " ").trim_end(), retained_links);
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn lock_file_is_removed_from_a_data_directory_within_another() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script = "cd mount; mkdir inner; touch PG_VERSION inner/PG_VERSION inner/postmaster.pid";
    node.run_script("data", script).await;
    assert_eq!(node.run_script("data", "ls mount/inner").await, "PG_VERSION\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn settings_of_a_copy_are_overridden_once_whatever_its_configuration_file_is() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script = r#"echo local > "it's.conf"; local_file="$PWD/it's.conf"; cd mount
        for name in plain missing linked; do mkdir -p $name/global $name/base/1; touch $name/PG_VERSION $name/base/1/PG_VERSION; done
        printf 'work_mem = 1MB' > plain/postgresql.auto.conf; chown 65534 missing
        ln -s "$local_file" linked/postgresql.auto.conf"#;
    node.run_script("data", script).await;
    cluster.run_command("db branch data branch").await;
    node.run_script("branch", "true").await;
    cluster.run_command("db branch branch second").await;
    let script = r#"cat "it's.conf"; cd mount; grep -c '^archive_mode = off$' */postgresql.auto.conf
        head -qn 1 plain/*.conf linked/*.conf; stat -c %u missing/*.conf; ls plain/base/1"#;
    let expected = format!(
        "local\nlinked/postgresql.auto.conf:1\nmissing/postgresql.auto.conf:1\nplain/postgresql.auto.conf:1\n\
         work_mem = 1MB\ninclude_if_exists '{}/it''s.conf'\n65534\nPG_VERSION\n",
        node.directory.path().display()
    );
    assert_eq!(node.run_script("second", script).await, expected);
    let script = "cat mount/plain/postgresql.auto.conf";
    assert_eq!(node.run_script("data", script).await, "work_mem = 1MB");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn links_of_a_full_volume_are_isolated_without_space() {
    let cluster = start_cluster().await;
    cluster.run_command("volume create full").await;
    cluster.run_command("db update full --max-size 32MiB").await;
    let node = ComputeNode::new(&cluster);
    let script = "mkdir local mount/pg_tblspc; touch mount/PG_VERSION; ln -s $PWD/local mount/pg_tblspc/1
        touch mount/a mount/b; cat /dev/zero > mount/a || true; while head -c 8192 /dev/zero >> mount/b; do :; done";
    node.run_script("full", script).await;
    cluster.run_command("db branch full branch").await;
    let target = node.run_script("branch", "basename $(readlink mount/pg_tblspc/1)").await;
    assert_eq!(target, "local.disabled-in-copy\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn volume_is_no_copy_after_a_rewind_across_two_undeletes() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    node.run_script("data", "mkdir local; touch mount/PG_VERSION; ln -s $PWD/local mount/pg_wal")
        .await;
    let lsn = get_durable_lsn(&cluster, "data").await;
    for _ in 0..2 {
        cluster.run_command("db delete data --yes").await;
        cluster.run_command("db undelete data").await;
        node.run_script("data", "true").await;
    }
    cluster.run_command(&format!("db rewind data --lsn {lsn}")).await;
    let target = node.run_script("data", "basename $(readlink mount/pg_wal)").await;
    assert_eq!(target, "local\n", "the original counts as a copy");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn copy_of_a_full_volume_starts_with_an_empty_settings_file() {
    let cluster = start_cluster().await;
    cluster.run_command("volume create full").await;
    cluster.run_command("db update full --max-size 32MiB").await;
    let node = ComputeNode::new(&cluster);
    let script =
        "cd mount; touch PG_VERSION postgresql.conf postgresql.auto.conf a b; mkdir global base
        cat /dev/zero > a || true; while head -c 8192 /dev/zero >> b; do :; done";
    node.run_script("full", script).await;
    cluster.run_command("db branch full branch").await;
    let script = "grep -c '^archive_mode = off$' mount/postgresql.auto.conf
        if echo content > mount/new; then echo the limit is exceeded; fi";
    for _ in 0..2 {
        assert_eq!(node.run_script("branch", script).await, "1\n");
    }
    node.run_script("branch", "rm mount/a; echo content > mount/new").await;
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn link_of_a_copy_is_redirected_only_from_a_mount_of_the_root_directory_of_its_original() {
    let cluster = start_cluster().await;
    cluster.run_command("volume create unrelated").await;
    let [mut original, mut unrelated, node] = [(); 3].map(|()| ComputeNode::new(&cluster));
    let script = format!(
        "mkdir whole part mount/pg_tblspc mount/space; touch mount/PG_VERSION; links=mount/pg_tblspc
        ln -s $PWD/whole/space $links/1; ln -s $PWD/part $links/2; ln -s {0} $links/3; ln -s {0}/space $links/4",
        unrelated.mount_point.display()
    );
    original.run_script("data", &script).await;
    cluster.run_command("db branch data branch").await;
    original.mount_volume("data").await;
    unrelated.mount_volume("unrelated").await;
    let copy = node.create_command("branch", "readlink mount/pg_tblspc/* | xargs -n 1 basename");
    let copy = copy.as_std();
    let script = r#"(cd "$0"; mount --bind mount whole; mount --bind mount/space part); exec "$@""#;
    let mut command = unshare_mounts(Command::new("sh"));
    command
        .args(["-ec", script])
        .arg(original.directory.path())
        .arg(copy.get_program())
        .args(copy.get_args());
    command.envs(copy.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let output = expect_success(command.current_dir(&node.directory)).await;
    assert_eq!(
        String::from_utf8(output.stdout).unwrap(),
        "space\npart.disabled-in-copy\nmount.disabled-in-copy\nspace.disabled-in-copy\n"
    );
}

async fn leave_stale_mount(node: &mut ComputeNode<'_>, name: &str) {
    node.spawn_process(
        node.create_command(name, "echo $PPID > guard; echo mounted; exec sleep infinity"),
    );
    node.wait_for_output("mounted").await;
    let guard_id = fs::read_to_string(node.directory.path().join("guard")).unwrap();
    let guard_id = Pid::from_raw(guard_id.trim().parse().unwrap()).unwrap();
    node.stop_process(Signal::KILL).await;
    let has_ended = async || matches!(read_process_state(guard_id), None | Some('Z')).then_some(());
    wait_until("the guard has ended", has_ended).await;
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn link_of_a_copy_is_redirected_from_the_stale_mount_of_its_original() {
    let cluster = start_cluster().await;
    cluster.run_command("volume create unrelated").await;
    let [mut original, mut unrelated, node] = [(); 3].map(|()| ComputeNode::new(&cluster));
    let script = format!(
        "mkdir mount/pg_tblspc mount/space; touch mount/PG_VERSION
        ln -s $PWD/mount/space mount/pg_tblspc/1; ln -s {} mount/pg_tblspc/2",
        unrelated.mount_point.display()
    );
    original.run_script("data", &script).await;
    cluster.run_command("db branch data branch").await;
    leave_stale_mount(&mut original, "data").await;
    leave_stale_mount(&mut unrelated, "unrelated").await;
    let targets =
        node.run_script("branch", "readlink mount/pg_tblspc/* | xargs -n 1 basename").await;
    assert_eq!(targets, "space\nmount.disabled-in-copy\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn link_of_a_copy_is_not_redirected_from_the_stale_mount_of_an_unrelated_volume() {
    let cluster = start_cluster().await;
    cluster.run_command("volume create unrelated").await;
    let [mut unrelated, node] = [(); 2].map(|()| ComputeNode::new(&cluster));
    let script = format!(
        "mkdir mount/wal; touch mount/PG_VERSION; ln -s {}/wal mount/pg_wal",
        unrelated.mount_point.display()
    );
    node.run_script("data", &script).await;
    cluster.run_command("db branch data branch").await;
    leave_stale_mount(&mut unrelated, "unrelated").await;
    let target = node.run_script("branch", "basename $(readlink mount/pg_wal)").await;
    assert_eq!(target, "wal.disabled-in-copy\n", "the unrelated volume counts as the original");
}
