//! Random process trees write, map and sync under signals, and then the instance is killed or replaced.
//! Whatever has preceded a returned sync must survive, and nothing may answer after a successor's commit.
//!
//! A seed fixes the configuration, the operations and the faults, but not their timing.
//! `VOLUME_FAULT_SEEDS=100..200` selects other seeds.

use std::{collections::HashMap, fs, ops::Range, path::Path, time::Duration};

use futures::{StreamExt, stream};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{process::Command, time::sleep};

use super::support::{
    ComputeNode, has_kernel_syncs, hide_loop_devices, read_process_state, start_cluster,
};
use crate::support::{TestCluster, expect_success, wait_until};

const WORKER_PROGRAM: &str = include_str!("random_worker.py");
/// As in the worker.
const SLOT_COUNT: usize = 12;
const SLOT_DISTANCE: usize = 50_000;
const CONCURRENT_SEED_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Kill,
    KillAfterPartition,
    SuccessorInPartition,
    SuccessorDuringStall,
}

#[derive(Debug)]
struct Scenario {
    is_traced: bool,
    is_size_limited: bool,
    has_loop_devices: bool,
    starts_in_mount_point: bool,
    /// Of the workers: `child`, `daemon` or `outside`.
    positions: Vec<&'static str>,
    ending: Ending,
}

impl Scenario {
    fn generate(seed: u64, random: &mut StdRng) -> Self {
        use Ending::*;
        let endings = [
            Kill,
            KillAfterPartition,
            SuccessorInPartition,
            KillAfterPartition,
            SuccessorDuringStall,
        ];
        let worker_count = random.random_range(2..=4);
        let has_loop_devices = random.random_bool(0.7);
        // No other process can see a mount in the namespace without loop devices.
        let positions = &["child", "daemon", "outside"][..2 + usize::from(has_loop_devices)];
        Self {
            has_loop_devices,
            is_traced: random.random_bool(0.75),
            is_size_limited: random.random_bool(0.4),
            starts_in_mount_point: random.random_bool(0.4),
            positions: (0..worker_count).map(|_| *positions.choose(random).unwrap()).collect(),
            ending: endings[seed as usize % endings.len()],
        }
    }
}

/// The events that the workers have reported.
#[derive(Default)]
struct Journal {
    process_ids: Vec<Pid>,
    sync_count: usize,
    /// By file and slot, the last value that has preceded a returned sync.
    durable_values: HashMap<(String, usize), u64>,
    violations: Vec<String>,
}

impl Journal {
    fn read(directory: &Path) -> Self {
        let text = fs::read_to_string(directory.join("journal")).unwrap_or_default();
        let (mut journal, mut writes, mut syncs) = (Self::default(), Vec::new(), HashMap::new());
        let mut durable_count = 0;
        for line in text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
            match line.split(' ').collect::<Vec<_>>()[..] {
                ["process", id, _] => {
                    journal.process_ids.extend(Pid::from_raw(id.parse().unwrap()))
                }
                ["write", file, slot, value] => {
                    writes.push(((file.to_owned(), slot.parse().unwrap()), value.parse().unwrap()));
                }
                ["begin", id] => _ = syncs.insert(id, writes.len()),
                ["end", id] => {
                    durable_count = durable_count.max(syncs[id]);
                    journal.sync_count += 1;
                }
                _ => journal.violations.push(line.to_owned()),
            }
        }
        journal.durable_values.extend(writes.drain(..durable_count));
        journal
    }
}

struct Run<'a> {
    seed: u64,
    name: String,
    random: StdRng,
    scenario: Scenario,
    cluster: &'a TestCluster,
    node: ComputeNode<'a>,
    outside_workers: Vec<tokio::process::Child>,
}

impl Run<'_> {
    fn create_marker(&self, name: &str) {
        fs::write(self.node.directory.path().join(name), "").unwrap();
    }

    fn read_journal(&self) -> Journal {
        Journal::read(self.node.directory.path())
    }

    async fn start_instance(&mut self) {
        let (name, worker_count) = (&self.name, self.scenario.positions.len());
        self.cluster.run_command(&format!("volume create {name}")).await;
        let script = format!(
            "cd mount; echo > log; for index in $(seq {worker_count}); do truncate -s {} ${{index}}a ${{index}}b; done",
            SLOT_COUNT * SLOT_DISTANCE
        );
        self.node.run_script(name, &format!("{script}; head -c 12M /dev/zero > ballast")).await;
        if self.scenario.is_size_limited {
            self.cluster.run_command(&format!("db update {name} --max-size 16MiB")).await;
        }
        let markers = [
            ("traced", self.scenario.is_traced),
            ("limited", self.scenario.is_size_limited),
            ("kernel-syncs", self.scenario.has_loop_devices && has_kernel_syncs()),
        ];
        markers.iter().filter(|it| it.1).for_each(|it| self.create_marker(it.0));

        let (program, directory) =
            (self.node.write_program(WORKER_PROGRAM), self.node.directory.path());
        let (working_directory, path) = match self.scenario.starts_in_mount_point {
            true => (&*self.node.mount_point, "."),
            false => (directory, "mount"),
        };
        let mut script = format!("echo $PPID > {0}/guard; touch {0}/mounted;", directory.display());
        for (index, &position) in (1..).zip(&self.scenario.positions) {
            let worker =
                format!("{program} {index} {} {position} {}", self.seed, directory.display());
            if position == "outside" {
                let mut command = Command::new("sh");
                command.args(["-c", &format!("{worker} mount")]).current_dir(directory);
                self.outside_workers.push(command.kill_on_drop(true).spawn().unwrap());
            } else {
                script += &format!("({worker} {path}) &");
            }
        }
        let options = if self.scenario.is_traced { "" } else { "--no-trace" };
        let token = self.node.create_token_option(name).await;
        let mut command =
            self.cluster.create_command(&format!("volume run {name} {path} {options} {token} --"));
        command
            .args(["sh", "-c", &format!("{script} exec sleep infinity")])
            .current_dir(working_directory);
        self.node.spawn_process(if self.scenario.has_loop_devices {
            command
        } else {
            hide_loop_devices(command)
        });
        let has_started =
            async || (self.read_journal().process_ids.len() == worker_count).then_some(());
        wait_until("all workers have started", has_started).await;
    }

    fn read_guard_id(&self) -> Pid {
        let text = fs::read_to_string(self.node.directory.path().join("guard")).unwrap();
        Pid::from_raw(text.trim().parse().unwrap()).unwrap()
    }

    async fn send_random_signals(&mut self) {
        let worker_ids = self.read_journal().process_ids;
        let all_ids =
            [&worker_ids[..], &[self.node.get_process_id(), self.read_guard_id()]].concat();
        for _ in 0..self.random.random_range(3..12) {
            let delay = Duration::from_millis(self.random.random_range(0..150));
            if self.random.random_bool(0.5) {
                kill_process(*worker_ids.choose(&mut self.random).unwrap(), Signal::USR2).unwrap();
            } else {
                let process_id = *all_ids.choose(&mut self.random).unwrap();
                kill_process(process_id, Signal::STOP).unwrap();
                sleep(delay).await;
                kill_process(process_id, Signal::CONT).unwrap();
            }
            sleep(delay).await;
        }
        if !self.scenario.is_size_limited {
            let sync_count = self.read_journal().sync_count;
            let has_progress =
                async || (self.read_journal().sync_count > sync_count + 10).then_some(());
            wait_until("the syncs continue", has_progress).await;
        }
    }

    /// Returns the files that a successor has found.
    async fn end_instance(&mut self) -> ComputeNode<'_> {
        let (ending, successor) = (self.scenario.ending, ComputeNode::new(self.cluster));
        let (worker_ids, guard_id) = (self.read_journal().process_ids, self.read_guard_id());
        let mut copy_files =
            successor.create_command(&self.name, "cp mount/?[ab] .; echo 2 > mount/log");
        match ending {
            Ending::Kill => {}
            Ending::SuccessorDuringStall => self.node.send_signal(Signal::STOP),
            _ => self.node.cut_off_instance(&self.name).await,
        }
        self.create_marker("ending");
        let has_running_predecessor = !matches!(ending, Ending::Kill | Ending::KillAfterPartition);
        if has_running_predecessor {
            expect_success(&mut copy_files).await;
            self.create_marker("successor");
            for &process_id in worker_ids.iter().chain([&guard_id]).cycle().take(20) {
                _ = kill_process(process_id, Signal::CONT);
                sleep(Duration::from_millis(30)).await;
            }
        }
        if self.random.random_bool(0.5) {
            self.node.send_signal(Signal::STOP);
            kill_process(guard_id, Signal::KILL).unwrap();
        }
        assert_eq!(self.node.stop_process(Signal::KILL).await, None);
        if !has_running_predecessor {
            expect_success(&mut copy_files).await;
            self.create_marker("successor");
        }
        let has_ended = |id: &Pid| matches!(read_process_state(*id), None | Some('Z'));
        let have_ended = async || {
            let has_violation = !self.read_journal().violations.is_empty();
            (has_violation || worker_ids.iter().all(has_ended)).then_some(())
        };
        wait_until("all workers have ended", have_ended).await;
        successor
    }
}

async fn run_seed(cluster: &TestCluster, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let scenario = Scenario::generate(seed, &mut random);
    let description = format!("seed {seed}, {scenario:?}");
    println!("{description}");
    let (name, node) = (format!("seed-{seed}"), ComputeNode::new(cluster));
    let directory = node.directory.path().to_owned();
    let mut run = Run { seed, name, random, scenario, cluster, node, outside_workers: Vec::new() };
    run.start_instance().await;
    run.send_random_signals().await;
    let successor = run.end_instance().await;
    let journal = Journal::read(&directory);
    assert_eq!(journal.violations, [""; 0], "{description}");
    for ((file, slot), expected_value) in &journal.durable_values {
        let content = fs::read(successor.directory.path().join(file)).unwrap();
        let value = u64::from_le_bytes(*content[slot * SLOT_DISTANCE..].first_chunk().unwrap());
        assert!(
            value >= *expected_value,
            "{description}: slot {slot} of {file} is {value}; expected {expected_value}"
        );
    }
    println!(
        "seed {seed}: {} syncs, {} durable slots",
        journal.sync_count,
        journal.durable_values.len()
    );
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn synced_changes_survive_and_nothing_answers_after_a_successor() {
    let seeds: Range<u64> = std::env::var("VOLUME_FAULT_SEEDS").map_or(0..10, |text| {
        let (start, end) = text.split_once("..").unwrap();
        start.parse().unwrap()..end.parse().unwrap()
    });
    let cluster = start_cluster().await;
    stream::iter(seeds)
        .for_each_concurrent(CONCURRENT_SEED_COUNT, |seed| run_seed(&cluster, seed))
        .await;
}
