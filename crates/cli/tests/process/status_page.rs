//! The status page in headless Chromium.

use serde_json::Value;
use tokio::process::Command;

use crate::support::{TestCluster, expect_success};

/// Returns the document after the page's scripts have run.
async fn render_page(cluster: &TestCluster, fragment: &str) -> String {
    let profile_directory = tempfile::tempdir().unwrap();
    let mut browser = Command::new(std::env::var_os("CHROMIUM").unwrap_or("chromium".into()));
    browser.args([
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-sync",
    ]);
    browser.args([
        "--disable-background-networking",
        "--disable-component-update",
        "--no-proxy-server",
    ]);
    if rustix::process::geteuid().is_root() {
        browser.arg("--no-sandbox");
    }
    browser.arg(format!("--user-data-dir={}", profile_directory.path().display()));
    browser.args(["--virtual-time-budget=1500", "--dump-dom"]);
    browser.arg(format!("{}/status#{fragment}", cluster.url)).kill_on_drop(true);
    String::from_utf8(expect_success(&mut browser).await.stdout).unwrap()
}

#[tokio::test]
#[ignore = "needs Chromium; scripts/test runs it"]
async fn status_page_draws_servers_and_layers_only_with_the_token() {
    let cluster = TestCluster::start(2).await;
    cluster.create_database("orders", "server-1").await;
    cluster.increment_counter("orders", 1).await;
    cluster.call("POST /v1/databases/orders/flush", Value::Null).await;
    cluster.increment_counter("orders", 2).await;

    let document = render_page(&cluster, &format!("token={}", cluster.token)).await;
    for text in
        ["2 of 2 servers active", ">server-1<", "Layer map of orders", "Durable LSN</dt><dd>2<"]
    {
        assert!(document.contains(text), "{text:?} is not in {document}");
    }
    assert_eq!(document.matches("data-layer=").count(), 2, "{document}");
    assert!(!document.contains("NaN") && !document.contains("undefined"), "{document}");

    let document = render_page(&cluster, "token=wrong").await;
    assert!(document.contains("unauthenticated") && document.contains("<form id=\"sign-in\">"));
    assert!(!document.contains("orders"));

    let fragment = format!("token={}&database=%3Cb%3Ebold", cluster.token);
    let document = render_page(&cluster, &fragment).await;
    assert!(
        document.contains("Layer map of &lt;b&gt;bold") && !document.contains("<b>"),
        "{document}"
    );
}
