//! Isolation and fairness among the tasks of an executor.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Barrier, Weak,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    time::Duration,
};

use pagestore_lifecycle::{Gate, Spawner, TaskError, TaskScope};
use pagestore_platform::{
    Executor, RuntimeConfig, Runtimes, move_to_service_worker, yield_after_time_slice,
};
use pagestore_scheduler::{Consumer, WorkClass};
use pagestore_types::DatabaseId;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

/// Only ends a test that would hang.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);

fn start_runtimes(thread_count: usize) -> Runtimes {
    let config =
        RuntimeConfig { reactor_count: 1, worker_count: thread_count, pins_threads: false };
    Runtimes::start(config).unwrap()
}

fn create_consumer(database_index: u128) -> Consumer {
    Consumer::new(WorkClass::Commit, DatabaseId(database_index))
}

#[tokio::test]
async fn stuck_tasks_stop_neither_the_tasks_that_they_woke_nor_timers() {
    const STUCK_TASK_COUNT: usize = 10;
    for thread_count in [1, 4] {
        let runtimes = start_runtimes(thread_count);
        let executor = runtimes.get_foreground();
        let barrier = Arc::new(Barrier::new(STUCK_TASK_COUNT + 1));
        for _ in 0..STUCK_TASK_COUNT {
            let (sender, receiver) = oneshot::channel();
            let (runtime_sender, runtime_receiver) = oneshot::channel();
            let woken_task = executor.create_spawner(create_consumer(1)).spawn_task(async {
                let runtime_task = tokio::spawn(runtime_receiver);
                receiver.await.unwrap();
                runtime_task.await.unwrap().unwrap();
                sleep(Duration::from_millis(1)).await;
            });
            let barrier = barrier.clone();
            executor.create_spawner(create_consumer(1)).spawn_detached(async move {
                sleep(Duration::from_millis(5)).await;
                sender.send(()).unwrap();
                runtime_sender.send(()).unwrap();
                barrier.wait();
            });
            timeout(HANG_TIMEOUT, woken_task).await.unwrap().unwrap();
        }
        barrier.wait();
    }
}

#[tokio::test]
async fn task_overtakes_the_backlog_of_another_database() {
    const BACKLOG_TASK_COUNT: usize = 1000;
    let runtimes = start_runtimes(1);
    let (executor, (sender, receiver)) = (runtimes.get_background(), mpsc::channel());
    runtimes.get_background().create_spawner(create_consumer(1)).spawn_detached(async move {
        for database_index in [1; BACKLOG_TASK_COUNT].into_iter().chain([2]) {
            let sender = sender.clone();
            executor.create_spawner(create_consumer(database_index)).spawn_detached(async move {
                let _ = sender.send(database_index);
                std::thread::sleep(Duration::from_millis(10));
            });
        }
    });
    let position = receiver.iter().position(|database_index| database_index == 2).unwrap();
    assert!(position < BACKLOG_TASK_COUNT / 2, "{position} tasks ran first");
}

/// Keeps a commit task in the run queue while `commit_count` has another owner. Each is a new task, so
/// that its charge does not depend on the machine's speed.
fn spawn_commit_chain(executor: Executor, commit_count: Weak<AtomicUsize>) {
    executor.clone().create_spawner(create_consumer(1)).spawn_detached(async move {
        if let Some(count) = commit_count.upgrade() {
            count.fetch_add(1, SeqCst);
            spawn_commit_chain(executor, commit_count);
        }
    });
}

const DOWNLOAD_COUNT: usize = 1000;

/// Returns how many commit tasks run while `DOWNLOAD_COUNT` cancelled downloads end.
async fn count_commits_during_cancellation() -> usize {
    let runtimes = start_runtimes(1);
    let (executor, commit_count) = (runtimes.get_background(), Arc::<AtomicUsize>::default());
    (0..16).for_each(|_| spawn_commit_chain(executor.clone(), Arc::downgrade(&commit_count)));
    let shutdown =
        runtimes.get_background().create_spawner(create_consumer(2)).spawn_task(async move {
            let (scope, initial_count) = (TaskScope::new(Gate::new()), commit_count.load(SeqCst));
            for _ in 0..DOWNLOAD_COUNT {
                let spawner =
                    executor.create_spawner(Consumer::new(WorkClass::Prefetch, DatabaseId(2)));
                scope.spawn(spawner, "download", std::future::pending::<()>()).unwrap();
            }
            let _boost = executor.boost_tasks(DatabaseId(2));
            scope.cancel();
            scope.get_gate().close();
            scope.get_gate().wait_until_empty().await;
            commit_count.load(SeqCst) - initial_count
        });
    timeout(HANG_TIMEOUT, shutdown).await.unwrap().unwrap()
}

/// A cancelled task ends only at its next poll, which without a boost has the low share of its class.
#[tokio::test]
async fn cancelled_downloads_get_the_share_of_commits() {
    // Shares are measured in time, so a slow poll of a download adds commits to its round.
    let mut commit_counts = [0; 21];
    for count in &mut commit_counts {
        *count = count_commits_during_cancellation().await;
    }
    commit_counts.sort_unstable();
    let commit_count = commit_counts[commit_counts.len() / 2];
    assert!(
        commit_count <= 2 * DOWNLOAD_COUNT,
        "the cancelled downloads have waited behind other work: {commit_count} commits"
    );
}

#[tokio::test]
async fn task_that_always_yields_starves_no_timer_and_a_panic_ends_one_task() {
    let runtimes = start_runtimes(1);
    let executor = runtimes.get_foreground();
    let create_spawner = || executor.create_spawner(create_consumer(1));
    create_spawner().spawn_detached(async {
        loop {
            tokio::task::coop::consume_budget().await;
        }
    });
    let result: Result<(), _> = create_spawner().spawn_task(async { panic!("injected") }).await;
    assert_eq!(result, Err(TaskError::Panicked));
    let timer = create_spawner().spawn_task(async { sleep(Duration::from_millis(1)).await });
    timeout(HANG_TIMEOUT, timer).await.unwrap().unwrap();
}

fn get_thread_name() -> String {
    std::thread::current().name().unwrap().to_owned()
}

#[test]
fn surplus_tasks_use_every_idle_reactor_and_can_return_to_a_service_worker() {
    let runtimes = start_runtimes(4);
    let (sender, receiver) = mpsc::sync_channel(1000);
    for database_index in 0..16 {
        let (executor, sender) = (runtimes.get_background(), sender.clone());
        executor.create_spawner(create_consumer(database_index)).spawn_detached(async move {
            loop {
                for _ in 0..10_000 {
                    yield_after_time_slice().await;
                }
                let first_name = get_thread_name();
                move_to_service_worker().await;
                let _ = sender.try_send((first_name, get_thread_name()));
            }
        });
    }
    let (mut thread_names, start_time) = (BTreeSet::new(), std::time::Instant::now());
    while thread_names.len() < 4 {
        let (first_name, second_name) = receiver.recv_timeout(HANG_TIMEOUT).unwrap();
        assert_eq!(second_name, "service-3");
        thread_names.insert(first_name);
        assert!(start_time.elapsed() < HANG_TIMEOUT, "only {thread_names:?} ran tasks");
    }
}

#[tokio::test]
async fn tasks_finish_while_every_reactor_is_saturated() {
    for worker_count in [1, 4] {
        let config =
            RuntimeConfig { reactor_count: worker_count, worker_count, pins_threads: false };
        let runtimes = Runtimes::start(config).unwrap();
        for reactor in runtimes.get_reactors() {
            reactor.spawn(async {
                loop {
                    tokio::task::yield_now().await;
                }
            });
        }
        let executor = runtimes.get_background();
        let task = executor.create_spawner(create_consumer(1)).spawn_task(async {
            for _ in 0..100 {
                sleep(Duration::from_micros(1)).await;
                tokio::task::yield_now().await;
            }
        });
        timeout(HANG_TIMEOUT, task).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn task_that_is_stuck_on_a_reactor_does_not_stop_it() {
    let runtimes = start_runtimes(2);
    let (stuck_sender, mut stuck_receiver) = tokio::sync::mpsc::unbounded_channel();
    for database_index in 0..4 {
        let (executor, stuck_sender) = (runtimes.get_background(), stuck_sender.clone());
        executor.create_spawner(create_consumer(database_index)).spawn_detached(async move {
            while get_thread_name() != "reactor-0" {
                yield_after_time_slice().await;
            }
            let (release_sender, release_receiver) = mpsc::channel::<()>();
            drop(stuck_sender.send(release_sender));
            let _ = release_receiver.recv();
        });
    }
    let _release_sender = timeout(HANG_TIMEOUT, stuck_receiver.recv()).await.unwrap().unwrap();
    let timer = runtimes.get_reactors()[0].spawn(async { sleep(Duration::from_millis(1)).await });
    timeout(HANG_TIMEOUT, timer).await.unwrap().unwrap();
}

#[tokio::test]
async fn task_that_yields_after_the_replacement_of_its_thread_runs_again() {
    let runtimes = start_runtimes(1);
    let executor = runtimes.get_foreground();
    let task =
        runtimes.get_foreground().create_spawner(create_consumer(1)).spawn_task(async move {
            // Only the successor of this thread can run the other task. It then finds the queue empty.
            let (sender, receiver) = mpsc::channel();
            executor
                .create_spawner(create_consumer(2))
                .spawn_detached(async move { _ = sender.send(()) });
            receiver.recv().unwrap();
            std::thread::sleep(Duration::from_millis(50));
            tokio::task::yield_now().await;
        });
    timeout(HANG_TIMEOUT, task).await.expect("the task has stayed in the run queue").unwrap();
}

#[tokio::test]
async fn task_is_not_charged_for_the_time_in_which_its_thread_did_not_run() {
    let runtimes = start_runtimes(1);
    let (executor, commit_count) = (runtimes.get_background(), Arc::<AtomicUsize>::default());
    (0..16).for_each(|_| spawn_commit_chain(executor.clone(), Arc::downgrade(&commit_count)));
    let task = executor.create_spawner(create_consumer(2)).spawn_task(async move {
        let mut min_count = usize::MAX;
        // The CPU time of a thread can include a pause of its virtual machine, so one sample suffices.
        for _ in 0..5 {
            // This is the charge of 20,000 new tasks.
            std::thread::sleep(Duration::from_millis(100));
            let initial_count = commit_count.load(SeqCst);
            // The first yield enters the queue before the end of its poll, and so with the previous charge.
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
            min_count = min_count.min(commit_count.load(SeqCst) - initial_count);
            if min_count < 10_000 {
                return;
            }
        }
        panic!("the task has waited for {min_count} others");
    });
    timeout(HANG_TIMEOUT, task).await.unwrap().unwrap();
}

#[tokio::test]
async fn replaced_thread_loses_its_priority_only_by_using_cpu_time() {
    let get_nice_value =
        || rustix::process::getpriority_process(Some(rustix::thread::gettid())).unwrap();
    let (runtimes, initial_value) = (start_runtimes(1), get_nice_value());
    let task =
        runtimes.get_foreground().create_spawner(create_consumer(1)).spawn_task(async move {
            // For the supervisor, this is like a preemption.
            std::thread::sleep(Duration::from_millis(500));
            assert_eq!(
                get_nice_value(),
                initial_value,
                "a thread that has not run has lost its priority"
            );
            while get_nice_value() < 10 {}
        });
    timeout(HANG_TIMEOUT, task).await.unwrap().unwrap();
}
