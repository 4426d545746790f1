//! The start of a page server that cannot create one of its threads.

use std::{fs, net::TcpListener};

use pagestore_platform::{list_allowed_cpus, set_affinity};
use tokio::process::Command;

use crate::support::{create_command, expect_failure, expect_success, wait_until};

/// Fails the call with `THREAD_INDEX` in the first process image that makes it.
const PRELOAD_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/stat.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
    static _Atomic int call_count;
    if (call_count++ == atoi(getenv("THREAD_INDEX")) && mkdir("failure", 0700) == 0) return EAGAIN;
    return ((__typeof__(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, start, argument);
}
"#;

#[tokio::test]
async fn a_restart_outlasts_a_thread_limit_and_a_first_start_reports_it() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("limit.c"), PRELOAD_SOURCE).unwrap();
    let arguments = ["-shared", "-fPIC", "-o", "limit.so", "limit.c", "-ldl"];
    expect_success(Command::new("cc").args(arguments).current_dir(&directory)).await;
    // It stands in for the controller and the store, and never answers.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let create_server = |name: &str, thread_index: usize| {
        let path = directory.path().join(name);
        fs::create_dir(&path).unwrap();
        let mut command = create_command(&format!(
            "server --id a --listen localhost:0 --controller {url} --s3-endpoints {url} \
             --s3-access-key-id a --reactor-count 1 --data-dir data"
        ));
        for name in ["PAGESTORE_ADMIN_TOKEN", "PAGESTORE_S3_SECRET_ACCESS_KEY"] {
            command.env(name, "0123456789abcdef".repeat(3));
        }
        command.env("LD_PRELOAD", directory.path().join("limit.so")).current_dir(&path);
        // The allocator's own threads would shift the indexes.
        command.env("_RJEM_MALLOC_CONF", "background_thread:false");
        command.env("THREAD_INDEX", thread_index.to_string());
        (command, path)
    };
    // The log thread, the reactor, and the first thread of the foreground pool.
    for thread_index in 0..3 {
        let (mut command, _) = create_server(&format!("start-{thread_index}"), thread_index);
        expect_failure(&mut command, "os error 11").await;

        let (mut command, path) = create_server(&format!("restart-{thread_index}"), thread_index);
        command.stderr(fs::File::create(path.join("log")).unwrap());
        let mut server = command.env("PAGESTORE_RESTARTED_CLUSTER_ID", "").spawn().unwrap();
        wait_until("the server has its threads", async || {
            let log = fs::read_to_string(path.join("log")).unwrap();
            assert_eq!(server.try_wait().unwrap(), None, "{log}");
            log.contains("opened the local cache").then_some(())
        })
        .await;
        assert!(path.join("failure").exists());
        server.kill().await.unwrap();
    }
    // The later threads, among them those that resolve `listen`, until the server calls the store.
    // On one CPU, which the servers inherit from this thread, few workers precede them.
    set_affinity(None, &list_allowed_cpus().unwrap()[..1]);
    listener.set_nonblocking(true).unwrap();
    for thread_index in 3..12 {
        while listener.accept().is_ok() {}
        let (mut command, path) = create_server(&format!("restart-{thread_index}"), thread_index);
        command.stderr(fs::File::create(path.join("log")).unwrap());
        let mut server = command.env("PAGESTORE_RESTARTED_CLUSTER_ID", "").spawn().unwrap();
        wait_until("the server calls the store", async || {
            let log = fs::read_to_string(path.join("log")).unwrap();
            assert_eq!(server.try_wait().unwrap(), None, "thread {thread_index}: {log}");
            listener.accept().ok()
        })
        .await;
        server.kill().await.unwrap();
    }
}
