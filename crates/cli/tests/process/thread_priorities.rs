//! The scheduling priorities of a page server's threads.

use std::fs;

use crate::support::{TestCluster, wait_until};

const SCHED_IDLE: i64 = 5;
/// Such a thread gets a tenth of the CPU share of one with the default priority.
const MAX_NICE_VALUE: i64 = 10;

struct ThreadPriority {
    name: String,
    policy: i64,
    nice_value: i64,
}

fn list_threads(pid: u32) -> Vec<ThreadPriority> {
    let entries = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let stats = entries.filter_map(|it| fs::read_to_string(it.unwrap().path().join("stat")).ok());
    let parse_stat = |stat: String| {
        let (name, fields) = stat.split_once('(').unwrap().1.rsplit_once(") ").unwrap();
        // The numbers are those of proc_pid_stat(5).
        let get_field = |number: usize| fields.split(' ').nth(number - 3).unwrap().parse().unwrap();
        ThreadPriority { name: name.to_owned(), policy: get_field(41), nice_value: get_field(19) }
    };
    stats.map(parse_stat).collect()
}

/// A process can neither exit nor replace its image before each of its threads has run.
#[tokio::test]
async fn no_thread_of_a_server_has_a_priority_at_which_a_saturated_host_starves_it() {
    let cluster = TestCluster::start(1).await;
    let pid = cluster.processes.get_server(0).get_pid().unwrap();
    let own_nice_value = list_threads(std::process::id())[0].nice_value;
    let threads = wait_until("a populating thread has set its policy", async || {
        let threads = list_threads(pid);
        threads.iter().any(|it| it.name == "populate" && it.policy != 0).then_some(threads)
    });
    for ThreadPriority { name, policy, nice_value } in threads.await {
        assert_ne!(policy, SCHED_IDLE, "the policy of thread {name}");
        assert!(nice_value <= MAX_NICE_VALUE.max(own_nice_value), "{name}: {nice_value}");
    }
}
