// Polls the HTTP API with GET requests and renders the status page.

import { PolledResource, createStatusError, fetchJson } from "/status/api.js";
import { createHtml, formatBytes, formatMicroseconds, formatNumber } from "/status/format.js";
import { drawLayerMap } from "/status/layer-map.js";

const RENDER_INTERVAL_MS = 500;
// A search can read the whole catalog, so a slow one is repeated less often.
const SEARCH_PAUSE_FACTOR = 10;
const DATABASES_PER_PAGE = 100;
const NO_REPLICATION = { log_servers: [], replicated_log_count: 0, degraded_log_count: 0, unreplicated_log_count: 0 };

const getElement = (id) => document.getElementById(id);
const createState = (state) => createHtml("span", { class: `state ${state}` }, state);
const formatUsage = (used, limit) => `${formatBytes(used)} of ${formatBytes(limit)}`;
const isServerFailed = (state) => state === "down" || state === "unreachable";
const createLoadColumn = (heading, formatLoad) => [
  heading,
  ({ state, load }) => (isServerFailed(state) ? "unknown" : formatLoad(load)),
  "number",
];

// A column is [heading, function from a row to its cell, class].
const SERVER_COLUMNS = [
  ["Server", (server) => server.id],
  ["State", (server) => createState(server.state)],
  ["Address", (server) => server.address],
  ["Databases", (server) => formatNumber(server.database_count), "number"],
  createLoadColumn("Followers", (load) => formatNumber(load.followed_database_count)),
  createLoadColumn("Reads/s", (load) => formatNumber(load.total.reads_per_s)),
  createLoadColumn("Read p99", (load) => formatMicroseconds(load.read_p99_us)),
  createLoadColumn("Ingest", (load) => `${formatBytes(load.total.ingested_bytes_per_s)}/s`),
  createLoadColumn("Commit p99", (load) => formatMicroseconds(load.commit_p99_us)),
  createLoadColumn("Memory", (load) => formatUsage(load.memory_bytes, load.memory_limit_bytes)),
  createLoadColumn("Local disk", (load) => formatUsage(load.local_disk_bytes, load.local_disk_limit_bytes)),
];
const NAME_COLUMN = [
  "Name",
  // With the id, the database also opens during an outage of the object store.
  ({ name, id }) => createHtml("a", { href: `#${new URLSearchParams({ database: name, ...(id && { id }) })}` }, name),
  "wrapping",
];
const LOG_SERVER_COLUMNS = [
  ["Log server", (server) => server.id],
  ["State", (server) => createState(server.state)],
  ["Address", (server) => server.address],
  ["Zone", (server) => server.zone ?? ""],
  ["Logs", (server) => formatNumber(server.log_count), "number"],
  createLoadColumn("Journal", (load) => formatUsage(load.disk_bytes, load.disk_limit_bytes)),
  ["Failure", (server) => server.failure ?? ""],
];
const DATABASE_COLUMNS = [NAME_COLUMN, ["State", createDatabaseState], ["Server", (database) => database.server]];
const LOAD_COLUMNS = [
  NAME_COLUMN,
  ["Server", (database) => database.server],
  ["Reads/s", ({ load }) => formatNumber(load.reads_per_s), "number"],
  ["Ingest", ({ load }) => `${formatBytes(load.ingested_bytes_per_s)}/s`, "number"],
  ["Stored", ({ load }) => formatBytes(load.stored_bytes), "number"],
];
const OPERATION_COLUMNS = [
  ["Operation", (operation) => operation.kind],
  ["Database", (operation) => operation.database, "wrapping"],
  ["Server", (operation) => operation.server],
  ["Destination", (operation) => operation.destination ?? ""],
  ["Elapsed", (operation) => `${formatNumber(operation.elapsed_ms)} ms`, "number"],
  ["Last error", (operation) => operation.last_error ?? "", "wrapping"],
];

const cluster = new PolledResource(handleClusterChange);
const listing = new PolledResource(handleListingChange);
const selection = new PolledResource(renderPage);

let token = null;
// Why the last token was refused.
let signInError = "";
let searchText = "";
// The cursor of each page after the first, through the current one.
let cursors = [];
// The name and id of the selected database. The id is null until the first answer.
let selectedDatabase = null;

// The catalog calls a database active even while its server cannot serve it.
function createDatabaseState(database) {
  const serverState = cluster.value?.servers.find((server) => server.id === database.server)?.state;
  if (!isServerFailed(serverState)) return createState(database.state);
  return createHtml("span", { class: `state ${serverState}` }, `server ${serverState}`);
}

// Leaves unchanged content alone, so that focus, selection and tooltips survive a refresh.
function updateChildren(id, ...children) {
  const element = getElement(id);
  // A link that is replaced while the button is pressed gets no click.
  if (element.querySelector("a:active")) return;
  const replacement = element.cloneNode(false);
  replacement.append(...children);
  if (replacement.isEqualNode(element)) return;
  const focusedUrl = element.querySelector("a:focus")?.href;
  element.replaceChildren(...children);
  [...element.querySelectorAll("a")].find((link) => link.href === focusedUrl)?.focus({ preventScroll: true });
}

function renderTable(id, columns, rows, emptyText = "None") {
  const createRow = (tag, getContent) =>
    createHtml("tr", {}, ...columns.map((column) => createHtml(tag, { class: column[2] ?? "" }, getContent(column))));
  const bodyRows = rows.map((row) => createRow("td", ([, getCell]) => getCell(row)));
  const emptyRow = createHtml("tr", {}, createHtml("td", { class: "note", colspan: columns.length }, emptyText));
  updateChildren(id, createRow("th", ([heading]) => heading), ...(rows.length ? bodyRows : [emptyRow]));
}

function renderProblem(sectionId, resource) {
  const section = getElement(sectionId);
  section.classList.toggle("stale", resource.isStale());
  updateChildren(`${sectionId}-problem`, resource.describeProblem());
}

function renderReplication(replication) {
  getElement("log-server-section").hidden = !replication.log_servers.length;
  const counts = [
    `Commit logs with three working copies: ${formatNumber(replication.replicated_log_count)}`,
    `with fewer: ${formatNumber(replication.degraded_log_count)}`,
    `in object storage alone: ${formatNumber(replication.unreplicated_log_count)}`,
  ];
  updateChildren("replication-note", counts.join(" · "));
  renderTable("log-servers", LOG_SERVER_COLUMNS, replication.log_servers);
}

function renderCluster() {
  const { servers = [], operations = [], busiest_databases: busiestDatabases } = cluster.value ?? {};
  const activeCount = servers.filter((server) => server.state === "active").length;
  const summary = cluster.value && [
    `${activeCount} of ${servers.length} servers active`,
    `databases: ${formatNumber(cluster.value.database_count)}`,
    `operations in progress: ${formatNumber(cluster.value.operation_count)}`,
    `rebalancing ${cluster.value.rebalance_state}`,
  ];
  updateChildren("summary", cluster.isStale() ? "The state of the cluster is unknown." : (summary?.join(" · ") ?? ""));
  renderTable("servers", SERVER_COLUMNS, servers);
  // During an upgrade, the answer may come from a controller that knows no log servers.
  renderReplication(cluster.value?.replication ?? NO_REPLICATION);
  renderTable("operations", OPERATION_COLUMNS, operations);
  renderTable("busiest-databases", LOAD_COLUMNS, busiestDatabases ?? []);
  getElement("load").hidden = !busiestDatabases?.length;
}

function listDatabaseFacts(diagnostics) {
  const { status } = diagnostics;
  return [
    ["State", createDatabaseState(diagnostics)],
    ["Server", diagnostics.server],
    ["Followers", diagnostics.followers?.map(({ server, state }) => `${server.id} (${state})`).join(", ") || "none"],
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

function renderSelection() {
  const { layers = [], layer_count: layerCount = 0, status } = selection.value ?? {};
  const note = layers.length < layerCount ? `Only the newest ${formatNumber(layers.length)} layers are drawn.` : "";
  updateChildren("database-title", selectedDatabase ? `Layer map of ${selectedDatabase.name}` : "Layer map");
  const placeholder = selectedDatabase ? "Waiting for its server." : "No database is selected.";
  updateChildren("database-note", selection.value || selection.error ? note : placeholder);
  updateChildren("database-facts", ...(selection.value ? listDatabaseFacts(selection.value) : []));
  updateChildren("layer-map", ...(layers.length ? [drawLayerMap(layers, status.page_count)] : []));
}

function renderPage() {
  const isSignedIn = cluster.value !== null;
  const problem = signInError || cluster.describeProblem();
  updateChildren("error", problem);
  getElement("error").hidden = !problem;
  getElement("sign-in").hidden = isSignedIn;
  updateChildren("sign-in-state", token && !isSignedIn ? "Waiting for the controller…" : "");
  getElement("sign-out").hidden = !token;
  getElement("status").hidden = !isSignedIn;
  getElement("status").classList.toggle("stale", cluster.isStale());
  renderCluster();
  const emptyText = listing.value ? "None" : listing.error ? "Unknown" : "Loading…";
  renderTable("databases", DATABASE_COLUMNS, listing.value?.databases ?? [], emptyText);
  // A button with the attribute `disabled` would lose the focus.
  getElement("previous-page").ariaDisabled = !cursors.length;
  getElement("next-page").ariaDisabled = !listing.value?.next_cursor;
  renderSelection();
  renderProblem("listing", listing);
  renderProblem("selection", selection);
}

// One call scans a bounded part of the catalog, so a search may need several.
async function fetchListing(signal) {
  const databases = [];
  let cursor = cursors.at(-1) ?? "";
  do {
    const query = new URLSearchParams({ cursor, contains: searchText, limit: DATABASES_PER_PAGE - databases.length });
    const page = await fetchJson(`/v1/databases?${query}`, token, signal);
    databases.push(...page.databases);
    cursor = page.next_cursor;
  } while (cursor && databases.length < DATABASES_PER_PAGE);
  return { databases, next_cursor: cursor };
}

function pollListing() {
  listing.startPolling(fetchListing, searchText ? SEARCH_PAUSE_FACTOR : 0);
}

const readFragment = () => new URLSearchParams(location.hash.slice(1));

// The address keeps naming the same database after a rename, and after a reuse of its name.
function updateDatabase(database, changes) {
  const linkedName = readFragment().get("database");
  if (database === selectedDatabase && linkedName === database.name) {
    const { name, id } = { ...database, ...changes };
    history.replaceState(null, "", `#${new URLSearchParams({ database: name, id })}`);
  }
  Object.assign(database, changes);
}

async function fetchDiagnostics(database, signal) {
  // The owner's own view stays available during an outage of the object store.
  const query = new URLSearchParams({ may_lag: true, ...(database.id && { id: database.id }) });
  const diagnostics = await fetchJson(`/v1/databases/${encodeURIComponent(database.name)}/diagnostics?${query}`, token, signal);
  if (!database.id) updateDatabase(database, { id: diagnostics.status.id });
  return diagnostics;
}

async function fetchSelection(database, signal) {
  try {
    return await fetchDiagnostics(database, signal);
  } catch (error) {
    if (error.status !== 404 || !database.id) throw error;
  }
  const { databases } = await fetchJson(`/v1/databases?${new URLSearchParams({ id: database.id })}`, token, signal);
  if (!databases.length) throw createStatusError(404, `The database with id ${database.id} is deleted.`);
  updateDatabase(database, { name: databases[0].name });
  return fetchDiagnostics(database, signal);
}

// Selects the database in the address, or else the first one that was listed.
function updateSelection() {
  const fragment = readFragment();
  const linkedDatabase = fragment.get("database") ? { name: fragment.get("database"), id: fragment.get("id") } : null;
  const { name, id } = linkedDatabase ?? selectedDatabase ?? listing.value?.databases[0] ?? {};
  if (!token || !name || (name === selectedDatabase?.name && id === selectedDatabase.id)) return;
  const database = (selectedDatabase = { name, id });
  selection.startPolling((signal) => fetchSelection(database, signal));
}

function handleListingChange() {
  updateSelection();
  renderPage();
}

function handleClusterChange() {
  const { error } = cluster;
  if (error?.status === 401 || error?.status === 403) {
    setToken(null);
    signInError = error.message;
  } else if (!error) {
    sessionStorage.token = token;
  }
  renderPage();
}

// The token is stored, and the page is shown, only once the API has accepted it.
function setToken(newToken) {
  [token, signInError, selectedDatabase] = [newToken, "", null];
  getElement("token").value = "";
  for (const resource of [cluster, listing, selection]) resource.stopPolling();
  if (token !== sessionStorage.token) delete sessionStorage.token;
  if (!token) return;
  cluster.startPolling((signal) => fetchJson("/v1/cluster", token, signal));
  pollListing();
  updateSelection();
}

function showPage(newSearchText, newCursors) {
  [searchText, cursors] = [newSearchText, newCursors];
  pollListing();
}

// A link may carry the token in its fragment, which a browser never sends. It is removed from the
// address bar at once.
function applyFragment() {
  const fragment = readFragment();
  const newToken = fragment.get("token") ?? token ?? sessionStorage.token ?? null;
  fragment.delete("token");
  history.replaceState(null, "", `#${fragment}`);
  if (newToken !== token) setToken(newToken);
  updateSelection();
  renderPage();
}

function handleEvent(id, type, changeState) {
  getElement(id).addEventListener(type, (event) => {
    event.preventDefault();
    if (event.currentTarget.ariaDisabled === "true") return;
    changeState();
    renderPage();
  });
}

handleEvent("sign-in", "submit", () => setToken(getElement("token").value.trim()));
handleEvent("sign-out", "click", () => setToken(null));
handleEvent("search", "submit", () => showPage(getElement("search-text").value.trim(), []));
handleEvent("search-text", "input", () => searchText && !getElement("search-text").value.trim() && showPage("", []));
handleEvent("previous-page", "click", () => showPage(searchText, cursors.slice(0, -1)));
handleEvent("next-page", "click", () => showPage(searchText, [...cursors, listing.value.next_cursor]));
addEventListener("hashchange", applyFragment);
applyFragment();
setInterval(renderPage, RENDER_INTERVAL_MS);
