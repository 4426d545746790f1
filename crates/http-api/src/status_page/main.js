// Polls the HTTP API with GET requests and renders the status page.

import { createHtml, formatBytes, formatMicroseconds, formatNumber } from "/status/format.js";
import { drawLayerMap } from "/status/layer-map.js";

const REFRESH_INTERVAL_MS = 1000;
// Exceeds the API's 10 s of retries, so that the page shows the cause of a refusal.
const REQUEST_TIMEOUT_MS = 12000;
const DATABASES_PER_PAGE = 100;

const getElement = (id) => document.getElementById(id);
const createState = (state) => createHtml("span", { class: `state ${state}` }, state);
const formatUsage = (used, limit) => `${formatBytes(used)} of ${formatBytes(limit)}`;

// A column is [heading, function from a row to its cell, class].
const SERVER_COLUMNS = [
  ["Server", (server) => server.id],
  ["State", (server) => createState(server.state)],
  ["Address", (server) => server.address],
  ["Databases", (server) => formatNumber(server.database_count), "number"],
  ["Reads/s", ({ load }) => formatNumber(load.total.reads_per_s), "number"],
  ["Read p99", ({ load }) => formatMicroseconds(load.read_p99_us), "number"],
  ["Ingest", ({ load }) => `${formatBytes(load.total.ingested_bytes_per_s)}/s`, "number"],
  ["Commit p99", ({ load }) => formatMicroseconds(load.commit_p99_us), "number"],
  ["Memory", ({ load }) => formatUsage(load.memory_bytes, load.memory_limit_bytes), "number"],
  ["Local disk", ({ load }) => formatUsage(load.local_disk_bytes, load.local_disk_limit_bytes), "number"],
];
const DATABASE_COLUMNS = [
  ["Name", ({ name }) => createHtml("a", { href: `#${new URLSearchParams({ database: name })}` }, name)],
  ["State", (database) => createState(database.state)],
  ["Server", (database) => database.server],
];
const OPERATION_COLUMNS = [
  ["Operation", (operation) => operation.kind],
  ["Database", (operation) => operation.database],
  ["Server", (operation) => operation.server],
  ["Destination", (operation) => operation.destination ?? ""],
  ["Elapsed", (operation) => `${formatNumber(operation.elapsed_ms)} ms`, "number"],
  ["Last error", (operation) => operation.last_error ?? ""],
];

let cursor = null;
let nextCursor = null;
let firstDatabaseName = null;

async function fetchJson(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (response.ok) return body;
  if (response.status === 401 || response.status === 403) setToken(null);
  throw new Error(`${body.error.code}: ${body.error.message}`);
}

// Leaves unchanged content alone, so that focus, selection and tooltips survive a refresh.
function updateChildren(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode(false);
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) element.replaceChildren(...children);
}

function renderTable(id, columns, rows) {
  const createRow = (tag, getContent) =>
    createHtml("tr", {}, ...columns.map((column) => createHtml(tag, { class: column[2] ?? "" }, getContent(column))));
  const bodyRows = rows.map((row) => createRow("td", ([, getCell]) => getCell(row)));
  const emptyRow = createHtml("tr", {}, createHtml("td", { class: "note", colspan: columns.length }, "None"));
  updateChildren(id, createRow("th", ([heading]) => heading), ...(rows.length ? bodyRows : [emptyRow]));
}

async function refreshCluster() {
  const query = new URLSearchParams({ limit: DATABASES_PER_PAGE, ...(cursor && { cursor }) });
  const [cluster, list] = await Promise.all([fetchJson("/v1/cluster"), fetchJson(`/v1/databases?${query}`)]);
  const activeCount = cluster.servers.filter((server) => server.state === "active").length;
  getElement("summary").textContent = [
    `${activeCount} of ${cluster.servers.length} servers active`,
    `databases: ${formatNumber(cluster.database_count)}`,
    `operations in progress: ${formatNumber(cluster.operation_count)}`,
    `rebalancing ${cluster.rebalance_state}`,
  ].join(" · ");
  renderTable("servers", SERVER_COLUMNS, cluster.servers);
  renderTable("operations", OPERATION_COLUMNS, cluster.operations);
  renderTable("databases", DATABASE_COLUMNS, list.databases);
  nextCursor = list.next_cursor;
  firstDatabaseName = list.databases[0]?.name;
  getElement("first-page").disabled = !cursor;
  getElement("next-page").disabled = !nextCursor;
}

function getSelectedName() {
  return new URLSearchParams(location.hash.slice(1)).get("database") ?? firstDatabaseName;
}

function listDatabaseFacts(diagnostics) {
  const { status } = diagnostics;
  return [
    ["State", createState(diagnostics.state)],
    ["Pages", `${formatNumber(status.page_count)} × ${formatBytes(status.page_size)}`],
    ["Durable LSN", formatNumber(status.durable_lsn)],
    ["Flushed LSN", formatNumber(diagnostics.flushed_lsn)],
    ["Unflushed", formatBytes(diagnostics.unflushed_bytes)],
    ["Stored", formatBytes(diagnostics.stored_bytes)],
    ["Local", formatBytes(diagnostics.local_bytes)],
    ["Layers", formatNumber(diagnostics.layer_count)],
    ["Read depth", formatNumber(diagnostics.read_depth)],
    ["Last error", diagnostics.last_error ?? "none"],
  ].map(([label, value]) => createHtml("div", {}, createHtml("dt", {}, label), createHtml("dd", {}, value)));
}

async function refreshDatabase() {
  const name = getSelectedName();
  let [note, facts, drawings] = ["No database is selected.", [], []];
  try {
    if (name) {
      const diagnostics = await fetchJson(`/v1/databases/${encodeURIComponent(name)}/diagnostics`);
      const { layers, layer_count: layerCount, status } = diagnostics;
      facts = listDatabaseFacts(diagnostics);
      drawings = layers.length ? [drawLayerMap(layers, status.page_count)] : [];
      note = layers.length < layerCount ? `Only the newest ${formatNumber(layers.length)} layers are drawn.` : "";
    }
  } catch (error) {
    note = error.message;
  }
  if (name !== getSelectedName()) return;
  updateChildren("database-title", name ? `Layer map of ${name}` : "Layer map");
  updateChildren("database-note", note);
  updateChildren("database-facts", ...facts);
  updateChildren("layer-map", ...drawings);
}

async function refreshPage() {
  if (!sessionStorage.token) return;
  const errorElement = getElement("error");
  try {
    await refreshCluster();
    errorElement.hidden = true;
    await refreshDatabase();
  } catch (error) {
    errorElement.textContent = `Cannot refresh the status: ${error.message}`;
    errorElement.hidden = false;
  }
}

function setToken(token) {
  if (token) sessionStorage.token = token;
  else delete sessionStorage.token;
  getElement("sign-in").hidden = Boolean(token);
  for (const element of [document.querySelector("main"), getElement("sign-out"), getElement("summary")]) {
    element.hidden = !token;
  }
}

function handleEvent(id, type, changeState) {
  getElement(id).addEventListener(type, (event) => {
    event.preventDefault();
    changeState();
    refreshPage();
  });
}

function selectDatabase(name) {
  location.hash = new URLSearchParams(name ? { database: name } : {});
}

handleEvent("sign-in", "submit", () => setToken(getElement("token").value.trim()));
handleEvent("sign-out", "click", () => setToken(null));
handleEvent("find-database", "submit", () => selectDatabase(getElement("database-name").value.trim()));
handleEvent("first-page", "click", () => (cursor = null));
handleEvent("next-page", "click", () => (cursor = nextCursor));
addEventListener("hashchange", refreshDatabase);

// A link may carry the token in its fragment, which a browser never sends. It is removed from the
// address bar at once.
const fragment = new URLSearchParams(location.hash.slice(1));
setToken(fragment.get("token") ?? sessionStorage.token);
fragment.delete("token");
history.replaceState(null, "", `#${fragment}`);

async function pollForever() {
  await refreshPage();
  setTimeout(pollForever, REFRESH_INTERVAL_MS);
}
pollForever();
