import json
import os
import shutil
import signal
import subprocess
import urllib.request

import pytest
from harness import SETUP_TIMEOUT_S, expect_failure, poll_condition, wait_until
from harness.protocol import retry_call

pytestmark = pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs ChromeDriver")

DRIVER_PORT, ELEMENT_KEY, BACKSPACE = 19999, "element-6066-11e4-a52e-4f735466cecf", "\ue003"
BROWSER_ARGUMENTS = [
    "--headless",
    "--no-sandbox",
    "--disable-gpu",
    "--disable-background-networking",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


class Browser:
    def __init__(self):
        self.url = f"http://127.0.0.1:{DRIVER_PORT}/session"
        capabilities = {"alwaysMatch": {"goog:chromeOptions": {"args": BROWSER_ARGUMENTS}}}
        self.url += "/" + retry_call(lambda: self.call("", capabilities=capabilities))["sessionId"]

    def call(self, path, **body):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(self.url + path, json.dumps(body).encode(), SETUP_TIMEOUT_S) as response:
            return json.load(response)["value"]

    def open_page(self, cluster):
        self.call("/url", url=f"{cluster.url}/status#token={cluster.token}")

    def evaluate_script(self, expression):
        return self.call("/execute/sync", script=f"return {expression}", args=[])

    def get_text(self, element_id):
        return self.evaluate_script(f"document.getElementById('{element_id}').textContent")

    def wait_for_text(self, element_id, text):
        wait_until(lambda: text in self.get_text(element_id), f"{text!r} in #{element_id}")

    def type_text(self, element_id, text):
        element = self.call("/element", using="css selector", value=f"#{element_id}")
        self.call(f"/element/{element[ELEMENT_KEY]}/value", text=text)


@pytest.fixture
def browser():
    driver = subprocess.Popen(["chromedriver", f"--port={DRIVER_PORT}"], start_new_session=True)
    yield Browser()
    os.killpg(driver.pid, signal.SIGKILL)
    driver.wait()


@expect_failure("the page omits the follower")
def test_the_page_shows_the_followers_of_a_database(cluster, browser):
    cluster.start_cluster(server_count=2)
    cluster.create_followed_database("orders")
    browser.open_page(cluster)
    browser.wait_for_text("database-facts", "server-0")
    is_shown = poll_condition(lambda: "server-1" in browser.get_text("selection"), 5)
    assert is_shown, "the page omits the follower"


@expect_failure("the result of the search remains")
def test_an_emptied_search_lists_all_databases(cluster, browser):
    cluster.start_cluster()
    cluster.create_database("orders")
    browser.open_page(cluster)
    browser.wait_for_text("databases", "orders")
    browser.type_text("search-text", "x\n")
    browser.wait_for_text("databases", "None")
    browser.type_text("search-text", BACKSPACE)
    is_listed = poll_condition(lambda: "orders" in browser.get_text("databases"), 5)
    assert is_listed, "the result of the search remains"


@expect_failure("the link has no id")
def test_a_link_of_the_busiest_databases_has_the_id_that_opens_it_in_an_outage(cluster, browser):
    cluster.start_cluster()
    client = cluster.create_database("orders")
    browser.open_page(cluster)

    def get_link():
        client.commit_content(b"content")
        return browser.evaluate_script("document.querySelector('#busiest-databases a')?.href")

    assert client.id in wait_until(get_link, "a busy database"), "the link has no id"


@expect_failure("the button has lost the focus")
def test_the_button_for_the_next_page_keeps_the_focus(cluster, browser):
    cluster.start_cluster()
    for index in range(201):
        cluster.call("PUT", f"/v1/databases/orders-{index:03}", {}, key=f"creation-{index}")
    browser.open_page(cluster)
    browser.wait_for_text("databases", "orders-000")
    # The browser drops the focus of a disabled button at its next frame.
    cluster.processes["controller"].send_signal(signal.SIGSTOP)
    browser.type_text("next-page", "\n")
    poll_condition(lambda: browser.evaluate_script("document.activeElement.id") != "next-page", 5)
    cluster.processes["controller"].send_signal(signal.SIGCONT)
    browser.wait_for_text("databases", "orders-100")
    focused_id = browser.evaluate_script("document.activeElement.id")
    assert focused_id == "next-page", "the button has lost the focus"


@expect_failure("the page is unchanged")
def test_the_page_reacts_to_a_sign_in_that_has_no_answer_yet(cluster, browser):
    cluster.start_cluster()
    browser.call("/url", url=f"{cluster.url}/status")
    wait_until(lambda: browser.evaluate_script("!document.forms[0].hidden"), "the sign-in form")
    # The submission renders the page before any request can have an answer.
    script = f"""(() => {{
        const getText = () => document.body.innerText.replace(/Forget token|\\s/g, "");
        const earlierText = getText();
        document.getElementById("token").value = "{cluster.token}";
        document.forms[0].requestSubmit();
        return getText() !== earlierText;
    }})()"""
    assert browser.evaluate_script(script), "the page is unchanged"
