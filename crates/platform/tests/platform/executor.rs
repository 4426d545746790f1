//! Isolation and fairness among the tasks of an executor.

use std::{
    sync::{Arc, Barrier, mpsc},
    time::Duration,
};

use pagestore_lifecycle::{Spawner, TaskError};
use pagestore_platform::{RuntimeConfig, Runtimes};
use pagestore_scheduler::{Consumer, WorkClass};
use pagestore_types::DatabaseId;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

/// Only ends a test that would hang.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);

fn start_runtimes(thread_count: usize) -> Runtimes {
    let config = RuntimeConfig {
        reactor_count: 1,
        foreground_thread_count: thread_count,
        background_thread_count: thread_count,
        pins_threads: false,
    };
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
