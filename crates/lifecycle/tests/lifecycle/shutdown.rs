//! Gate, task scope and revocable handle as a shutdown uses them.

use std::{future::pending, time::Duration};

use pagestore_lifecycle::{Gate, GateClosed, RevocableHandle, TaskError, TaskScope};
use tokio::{runtime::Handle, sync::oneshot, time::timeout};

#[tokio::test(start_paused = true)]
async fn closed_gate_reports_its_holders_until_they_leave() {
    let gate = Gate::new();
    let mut guards = Vec::from(["read", "flush", "read"].map(|name| gate.enter(name).unwrap()));
    gate.close();
    assert_eq!(gate.enter("read").err(), Some(GateClosed));
    assert_eq!(gate.list_holders(), [("flush", 1), ("read", 2)]);

    guards.truncate(1);
    assert!(timeout(Duration::from_secs(30), gate.wait_until_empty()).await.is_err());
    assert_eq!(gate.list_holders(), [("read", 1)]);
    guards.clear();
    gate.wait_until_empty().await;
}

#[tokio::test]
async fn cancellation_reaches_descendants_only() {
    let root = TaskScope::new(Gate::new());
    let (maintenance, ingest) = (root.create_child(), root.create_child());
    let spawn_pending =
        |scope: &TaskScope, name| scope.spawn(&Handle::current(), name, pending::<()>());
    let compaction = spawn_pending(&maintenance.create_child(), "compaction").unwrap();
    let apply = spawn_pending(&ingest, "apply").unwrap();

    maintenance.cancel();
    assert_eq!(compaction.await, Err(TaskError::Cancelled));
    assert_eq!(root.get_gate().list_holders(), [("apply", 1)]);

    root.cancel();
    root.get_gate().close();
    root.get_gate().wait_until_empty().await;
    assert_eq!(apply.await, Err(TaskError::Cancelled));
    assert_eq!(spawn_pending(&ingest, "apply").err(), Some(GateClosed));
}

#[tokio::test]
async fn task_of_a_cancelled_scope_is_dropped_unpolled_inside_the_gate() {
    struct HolderReporter(Gate, Option<oneshot::Sender<usize>>);
    impl Drop for HolderReporter {
        fn drop(&mut self) {
            self.1.take().unwrap().send(self.0.list_holders().len()).unwrap();
        }
    }
    let scope = TaskScope::new(Gate::new());
    let (sender, holder_count) = oneshot::channel();
    let reporter = HolderReporter(scope.get_gate().clone(), Some(sender));
    scope.cancel();
    let task = scope.spawn(&Handle::current(), "flush", async move { drop(reporter) }).unwrap();
    assert_eq!(task.await, Err(TaskError::Cancelled));
    assert_eq!(holder_count.await, Ok(1));
}

#[tokio::test]
async fn panicking_task_leaves_the_gate() {
    let scope = TaskScope::new(Gate::new());
    let task = scope.spawn(&Handle::current(), "flush", async { panic!("injected panic") });
    assert_eq!(task.unwrap().await.err(), Some(TaskError::Panicked));
    assert_eq!(scope.get_gate().list_holders(), []);
}

#[test]
fn revoked_handle_refuses_new_operations_and_still_reports_running_ones() {
    let gate = Gate::new();
    let handle = RevocableHandle::new(gate.clone(), 7);
    let (resource, _guard) = handle.enter("upload").unwrap();
    assert_eq!(*resource, 7);
    handle.revoke();
    assert_eq!(handle.enter("download").err(), Some(GateClosed));
    assert_eq!(gate.list_holders(), [("upload", 1)]);
}
