//! The status page in headless Chromium, driven through ChromeDriver.

use std::process::Stdio;

use futures::future::join_all;
use pagestore_local_cluster::{Role, Signal};
use rustix::process::{Pid, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::support::{Api, TestCluster, wait_until};

/// Functions that the scripts of a test can call.
const PRELUDE: &str = "
    const getElement = (id) => document.getElementById(id);
    const getText = (id) => getElement(id).textContent;
    const isVisible = (id) => getElement(id).checkVisibility();
    const listNames = () => [...document.querySelectorAll('#databases a')].map((link) => link.text);
    const submitText = (id, text) => { getElement(id).value = text; getElement(id).form.requestSubmit(); };
";

struct Browser {
    session: Api,
    driver: Child,
    _profile_directory: TempDir,
}

impl Browser {
    async fn open_page(cluster: &TestCluster, fragment: &str) -> Self {
        let profile_directory = tempfile::tempdir().unwrap();
        let profile_argument = format!("--user-data-dir={}", profile_directory.path().display());
        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-sync",
            "--disable-background-networking",
            "--disable-component-update",
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--window-size=1280,900",
            &profile_argument,
        ];
        arguments.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));

        let mut command =
            Command::new(std::env::var_os("CHROMEDRIVER").unwrap_or("chromedriver".into()));
        command.arg("--port=0").env("TMPDIR", profile_directory.path());
        let mut driver = command.stdout(Stdio::piped()).process_group(0).spawn().unwrap();
        let mut lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines();
        let url = loop {
            let line = lines.next_line().await.unwrap().expect("ChromeDriver has exited");
            if let Some((_, port)) = line.split_once("successfully on port ") {
                break format!("http://127.0.0.1:{}/session", port.trim_end_matches('.'));
            }
        };
        let mut browser =
            Self { session: Api::new(&url, ""), driver, _profile_directory: profile_directory };
        let capabilities = json!({"alwaysMatch": {"goog:chromeOptions": {"args": arguments}}});
        let session = browser.session.call("POST ", json!({"capabilities": capabilities})).await;
        browser.session.url = format!("{url}/{}", session["value"]["sessionId"].as_str().unwrap());
        let page_url = format!("{}/status#{fragment}", cluster.url);
        browser.session.call("POST /url", json!({"url": page_url})).await;
        browser
    }

    async fn evaluate_script(&self, expression: &str) -> Value {
        let body = json!({"script": format!("{PRELUDE} return {expression};"), "args": []});
        self.session.call("POST /execute/sync", body).await["value"].take()
    }

    async fn wait_until(&self, condition: &str) {
        let is_true = async || (self.evaluate_script(condition).await == true).then_some(());
        wait_until(condition, is_true).await;
    }

    async fn wait_for_text(&self, id: &str, text: &str) {
        self.wait_until(&format!("getText({id:?}).includes({text:?})")).await;
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if let Some(group_id) = self.driver.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process_group(group_id, Signal::KILL);
        }
    }
}

#[tokio::test]
#[ignore = "needs ChromeDriver; scripts/test runs it"]
async fn status_page_shows_data_only_while_it_has_an_accepted_token() {
    let cluster = TestCluster::start(1).await;
    cluster.call("PUT /v1/databases/orders", Value::Null).await;
    let browser = Browser::open_page(&cluster, "").await;
    let state = "[isVisible('status'), getElement('token').value, sessionStorage.length]";
    let sign_in = format!("(submitText('token', 'wrong'), [{state}, getText('sign-in')])");
    let result = browser.evaluate_script(&sign_in).await;
    assert_eq!(result[0], json!([false, "", 0]));
    assert!(result[1].as_str().unwrap().contains("Waiting for the controller"), "{result}");
    browser.wait_for_text("error", "unauthenticated").await;
    assert_eq!(browser.evaluate_script("getText('sign-in-state')").await, "");
    browser.evaluate_script("submitText('token', 'wrong…')").await;
    browser.wait_for_text("error", "not printable ASCII").await;

    browser.evaluate_script(&format!("submitText('token', {:?})", cluster.token)).await;
    browser.wait_until("isVisible('status') && listNames().includes('orders')").await;
    browser.evaluate_script("getElement('sign-out').click()").await;
    assert_eq!(browser.evaluate_script(state).await, json!([false, "", 0]));
    assert_eq!(browser.evaluate_script("document.body.innerHTML.includes('orders')").await, false);
}

#[tokio::test]
#[ignore = "needs ChromeDriver; scripts/test runs it"]
async fn status_page_draws_layers_with_exact_lsns() {
    let cluster = TestCluster::start(2).await;
    cluster.call("PUT /v1/databases/orders", json!({"server": "server-1"})).await;
    let epoch =
        cluster.call("POST /v1/databases/orders/writers", Value::Null).await["epoch"].take();
    let append_commit = async |previous_lsn: i64, lsn: i64| {
        let records = [json!({"op": "add", "page": 0, "offset": 0, "value": 1})];
        let commit = json!({
            "epoch": epoch, "previous_lsn": previous_lsn, "lsn": lsn, "page_count": 1, "records": records
        });
        cluster.call("POST /v1/databases/orders/commits", commit).await;
    };
    append_commit(0, 1 << 62).await;
    cluster.call("POST /v1/databases/orders/flush", Value::Null).await;
    append_commit(1 << 62, i64::MAX).await;

    let browser = Browser::open_page(&cluster, &format!("token={}", cluster.token)).await;
    browser.wait_for_text("summary", "2 of 2 servers active").await;
    browser.wait_for_text("database-facts", "Durable LSN9,223,372,036,854,775,807").await;
    browser.wait_for_text("database-facts", "Serverserver-1").await;
    assert_eq!(
        browser.evaluate_script("document.querySelectorAll('[data-layer]').length").await,
        2
    );
    assert_eq!(
        browser.evaluate_script("/NaN|undefined/.test(document.body.innerHTML)").await,
        false
    );
    assert_eq!(browser.evaluate_script("location.hash").await, "");

    wait_until("the page shows the database's load", async || {
        cluster.read_page("orders", 0, 1 << 62).await;
        // With the id, the link also opens during an outage of the object store.
        let is_listed = "isVisible('load') && /=orders&id=\\w{32}$/.test(document.querySelector('#busiest-databases a')?.href)";
        (browser.evaluate_script(is_listed).await == true).then_some(())
    })
    .await;

    browser.evaluate_script("location.hash = 'database=%3Cb%3Ebold'").await;
    browser.wait_for_text("database-title", "Layer map of <b>bold").await;
}

#[tokio::test]
#[ignore = "needs ChromeDriver; scripts/test runs it"]
async fn status_page_searches_and_pages_through_long_names() {
    let cluster = TestCluster::start(1).await;
    let create_request =
        |index| format!("PUT /v1/databases/{index:03}-Part{index}{}", "x".repeat(110));
    join_all((0..105).map(async |index| cluster.call(&create_request(index), Value::Null).await))
        .await;
    let browser = Browser::open_page(&cluster, &format!("token={}", cluster.token)).await;
    browser.wait_until("isVisible('status') && listNames().length === 100").await;
    let fits =
        "getElement('databases').offsetWidth <= getElement('databases').parentNode.clientWidth";
    assert_eq!(browser.evaluate_script(fits).await, true);
    for (action, expected_count) in [
        ("getElement('next-page').click()", 5),
        ("getElement('previous-page').click()", 100),
        ("submitText('search-text', 'part10')", 6),
        ("submitText('search-text', 'PART')", 100),
        ("getElement('next-page').click()", 5),
        ("getElement('next-page').click()", 5),
        ("submitText('search-text', 'part10')", 6),
        (
            "getElement('search-text').value = '', getElement('search-text').dispatchEvent(new Event('input'))",
            100,
        ),
        // A browser drops the focus of a disabled button at its next frame.
        ("getElement('next-page').focus(), getElement('next-page').click()", 5),
        (
            "new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))",
            5,
        ),
    ] {
        browser.evaluate_script(action).await;
        browser.wait_until(&format!("listNames().length === {expected_count}")).await;
    }
    assert_eq!(browser.evaluate_script("document.activeElement.id").await, "next-page");
}

#[tokio::test]
#[ignore = "needs ChromeDriver; scripts/test runs it"]
async fn status_page_shows_the_followers_of_a_database() {
    let cluster = TestCluster::start(2).await;
    cluster.call("PUT /v1/databases/orders", json!({"server": "server-0"})).await;
    let epoch =
        cluster.call("POST /v1/databases/orders/writers", Value::Null).await["epoch"].take();
    let commit =
        json!({"epoch": epoch, "previous_lsn": 0, "lsn": 1, "page_count": 1, "records": []});
    cluster.call("POST /v1/databases/orders/commits", commit).await;
    let browser = Browser::open_page(&cluster, &format!("token={}", cluster.token)).await;
    wait_until("the page shows a follower", async || {
        cluster.read_page("orders", 0, 1).await;
        let is_shown = "/Followersserver-\\d \\(\\w+\\)/.test(getText('database-facts'))";
        (browser.evaluate_script(is_shown).await == true).then_some(())
    })
    .await;
}

#[tokio::test]
#[ignore = "needs ChromeDriver; scripts/test runs it"]
async fn status_page_pauses_after_slow_searches_but_not_after_an_outage() {
    let cluster = TestCluster::start(1).await;
    let browser = Browser::open_page(&cluster, "").await;
    // The script runs the timer and the clock, and returns the pause after each call in seconds.
    let measure_pauses = "(async (durations) => {
        const { PolledResource } = await import('/status/api.js');
        let [time, tick, pauses, endTime] = [0, null, [], 0];
        [performance.now, window.setInterval] = [() => time, (callback) => { tick = callback; }];
        new PolledResource(() => {}).startPolling(async () => {
            pauses.push((time - endTime) / 1000);
            endTime = time += durations.shift();
        }, 10);
        await new Promise((resolve) => setTimeout(resolve));
        for (; durations.length; await tick()) time += 1000;
        return pauses.slice(1);
    })";
    for (durations_ms, expected_pauses) in [
        ([5, 5, 9000, 9000, 5], [1, 1, 1, 1]),
        ([9000, 9000, 5, 5, 5], [1, 1, 1, 1]),
        ([500; 5], [1, 1, 5, 5]),
    ] {
        let pauses = browser.evaluate_script(&format!("{measure_pauses}({durations_ms:?})")).await;
        assert_eq!(pauses, json!(expected_pauses), "{durations_ms:?}");
    }
}

#[tokio::test]
#[ignore = "needs ChromeDriver; scripts/test runs it"]
async fn status_page_shows_a_dead_server_and_the_age_of_stale_data() {
    let cluster = TestCluster::start(1).await;
    cluster.call("PUT /v1/databases/orders", Value::Null).await;
    let browser = Browser::open_page(&cluster, &format!("token={}", cluster.token)).await;
    browser.wait_for_text("database-facts", "Stateactive").await;

    // Diagnostics are never answered from now on, which must not stop the other requests.
    let stall_diagnostics = "window.fetch = ((original) => (path, options) =>
        path.includes('/diagnostics') ? new Promise(() => {}) : original(path, options))(fetch)";
    browser.evaluate_script(stall_diagnostics).await;
    cluster.processes.get_server(0).kill().await.unwrap();
    browser.wait_for_text("summary", "0 of 1 servers active").await;
    browser.wait_until("/server (down|unreachable)/.test(getText('databases'))").await;
    browser.wait_for_text("servers", "unknown").await;
    browser.wait_for_text("selection-problem", " s old").await;
    assert_eq!(
        browser.evaluate_script("document.querySelectorAll('.state.active').length").await,
        0
    );

    let controller = cluster.processes.get_node(Role::Controller, 0);
    controller.send_signal(Signal::STOP).unwrap();
    browser.wait_for_text("error", " s old").await;
    browser.wait_for_text("summary", "unknown").await;
    browser.wait_for_text("error", "did not answer within 12 s").await;
    controller.send_signal(Signal::CONT).unwrap();
    browser.wait_until("!isVisible('error')").await;
}

#[tokio::test]
#[ignore = "needs ChromeDriver; scripts/test runs it"]
async fn status_page_follows_the_id_of_the_selected_database() {
    let cluster = TestCluster::start(1).await;
    cluster.call("PUT /v1/databases/orders", json!({"page_size": 512})).await;
    let fragment = format!("token={}&database=orders", cluster.token);
    let browser = Browser::open_page(&cluster, &fragment).await;
    browser.wait_for_text("database-facts", "× 512").await;

    cluster.call("PATCH /v1/databases/orders", json!({"name": "archive"})).await;
    cluster.call("PUT /v1/databases/orders", json!({"page_size": 8192})).await;
    browser.wait_for_text("database-title", "Layer map of archive").await;
    browser.session.call("POST /refresh", json!({})).await;
    browser.wait_for_text("database-facts", "× 512").await;

    cluster.call("DELETE /v1/databases/archive", Value::Null).await;
    let successor = cluster.call("PUT /v1/databases/archive", json!({"page_size": 8192})).await;
    browser.wait_for_text("selection-problem", "is deleted").await;
    assert_eq!(browser.evaluate_script("getText('database-facts')").await, "");

    // Until its next poll, the listing has the deleted database under the same name.
    let has_id =
        format!("document.querySelector('#databases a').href.includes({})", successor["id"]);
    browser.wait_until(&format!("listNames()[0] === 'archive' && {has_id}")).await;
    browser.evaluate_script("document.querySelector('#databases a').click()").await;
    browser.wait_for_text("database-facts", "× 8").await;
}

#[tokio::test]
#[ignore = "needs ChromeDriver; scripts/test runs it"]
async fn status_page_shows_the_age_of_a_search_result_that_it_cannot_refresh() {
    let cluster = TestCluster::start(1).await;
    cluster.call("PUT /v1/databases/orders", Value::Null).await;
    let browser = Browser::open_page(&cluster, &format!("token={}", cluster.token)).await;
    browser.wait_until("listNames().includes('orders')").await;
    // Only the first search is answered, and the page's clock then stays 4 s after it.
    let search_once = "(window.fetch = ((original, count) => (path, options) =>
        path.includes('contains=ord') && count++ ? new Promise(() => {}) : original(path, options))(fetch, 0),
        window.time = performance.now(), performance.now = () => time, submitText('search-text', 'ord'))";
    browser.evaluate_script(search_once).await;
    browser.wait_until("listNames().includes('orders')").await;
    browser.evaluate_script("time += 4000").await;
    browser.wait_for_text("listing-problem", "4 s old").await;
}

#[tokio::test]
#[ignore = "needs ChromeDriver; scripts/test runs it"]
async fn status_page_opens_a_link_whose_table_changes_during_the_click() {
    let cluster = TestCluster::start(1).await;
    cluster.call("PUT /v1/databases/orders", Value::Null).await;
    let browser = Browser::open_page(&cluster, &format!("token={}", cluster.token)).await;
    browser.wait_until("isVisible('status') && listNames().includes('orders')").await;
    // On a slow host, a notice above the table would move the link away from the pointer.
    let pin_table = "getElement('databases').style.cssText =
        'position: fixed; top: 0; left: 0; width: 600px; z-index: 1'";
    browser.evaluate_script(pin_table).await;
    let link = browser.evaluate_script("document.querySelector('#databases a')").await;
    let perform_actions = async |actions: Value| {
        let body = json!({"actions": [{"type": "pointer", "id": "mouse", "actions": actions}]});
        browser.session.call("POST /actions", body).await
    };
    let pointer_move = json!({"type": "pointerMove", "origin": link, "x": 0, "y": 0});
    perform_actions(json!([pointer_move, {"type": "pointerDown", "button": 0}])).await;

    cluster.call("PUT /v1/databases/users", Value::Null).await;
    let count_listings = "window.listingCount = 0, window.fetch = ((original) => (path, options) =>
        original(path, options).finally(() => listingCount += path.includes('contains=')))(fetch)";
    browser.evaluate_script(count_listings).await;
    browser.wait_until("listingCount >= 2").await;
    perform_actions(json!([{"type": "pointerUp", "button": 0}])).await;
    browser.wait_until("location.hash.includes('database=orders')").await;
    browser.wait_until("listNames().includes('users')").await;
}

#[tokio::test]
#[ignore = "needs ChromeDriver; scripts/test runs it"]
async fn status_page_shows_a_dead_log_server() {
    let cluster =
        TestCluster::start_with(1, |config| config.log_servers = vec![Default::default(); 3]).await;
    let browser = Browser::open_page(&cluster, &format!("token={}", cluster.token)).await;
    let active_count = "document.querySelectorAll('#log-servers .state.active').length";
    browser.wait_until(&format!("isVisible('log-servers') && {active_count} === 3")).await;
    cluster.processes.get_node(Role::LogServer, 0).kill().await.unwrap();
    browser.wait_until(&format!("{active_count} === 2")).await;
}
