// Calls the HTTP API, and keeps the results of periodic calls together with their age.

const REFRESH_INTERVAL_MS = 1000;
const MAX_FRESH_AGE_MS = 3 * REFRESH_INTERVAL_MS;
// Exceeds the API's 10 s of retries, so that the page shows the cause of a refusal.
const REQUEST_TIMEOUT_MS = 12000;
// An unanswered request does not stop the next one. Three resources then use at most the six
// connections that a browser opens to one host.
const MAX_PENDING_REQUESTS = 2;
const MAX_PAUSE_MS = 10000;

// LSNs use 63 bits, and a Number has 53.
const parseLsn = (key, value, context) =>
  key.endsWith("_lsn") && typeof value === "number" ? BigInt(context?.source ?? value) : value;

export const createStatusError = (status, message) => Object.assign(new Error(message), { status });

async function fetchText(path, token, signal) {
  try {
    const response = await fetch(path, { headers: { Authorization: `Bearer ${token}` }, cache: "no-store", signal });
    return [response, await response.text()];
  } catch (cause) {
    const problem = signal.aborted ? `did not answer within ${REQUEST_TIMEOUT_MS / 1000} s` : "cannot be reached";
    throw new Error(`The controller at ${location.host} ${problem}.`, { cause });
  }
}

export async function fetchJson(path, token, signal) {
  if (/[^ -~]/.test(token)) throw createStatusError(401, "unauthenticated: the token has a character that is not printable ASCII");
  const [response, text] = await fetchText(path, token, signal);
  if (!response.headers.get("Content-Type")?.includes("json")) {
    throw new Error(`The response from ${location.host} has status ${response.status}, and is not from a controller.`);
  }
  const body = JSON.parse(text, parseLsn);
  if (response.ok) return body;
  throw createStatusError(response.status, `${body.error.code}: ${body.error.message}`);
}

// The latest result of a call that repeats independently of all others.
export class PolledResource {
  value = null;
  error = null;
  // When the request that produced `value` was sent.
  #valueTime = 0;
  #abortController = null;
  #handleChange;

  constructor(handleChange) {
    this.#handleChange = handleChange;
  }

  // Discards the result, and calls `fetchValue(signal)` from now on. After each call, it pauses for
  // `pauseFactor` times the duration of the fastest successful one. An outage prolongs only the
  // pending calls, so there is no pause until more than those have succeeded.
  startPolling(fetchValue, pauseFactor = 0) {
    this.stopPolling();
    const { signal } = (this.#abortController = new AbortController());
    let pendingCount = 0;
    let pauseEndTime = 0;
    let successCount = 0;
    let minDuration = Infinity;
    const refreshValue = async () => {
      const startTime = performance.now();
      if (pendingCount >= MAX_PENDING_REQUESTS || startTime < pauseEndTime) return;
      pendingCount += 1;
      const [result] = await Promise.allSettled([
        fetchValue(AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)])),
      ]);
      pendingCount -= 1;
      const endTime = performance.now();
      if (result.status === "fulfilled") [successCount, minDuration] = [successCount + 1, Math.min(minDuration, endTime - startTime)];
      if (successCount > MAX_PENDING_REQUESTS) pauseEndTime = endTime + Math.min(pauseFactor * minDuration, MAX_PAUSE_MS);
      if (signal.aborted || startTime < this.#valueTime) return;
      this.error = result.reason ?? null;
      // Status 404 is a current answer, unlike an outage.
      if (!this.error || this.error.status === 404) [this.value, this.#valueTime] = [result.value ?? null, startTime];
      this.#handleChange();
    };
    const timer = setInterval(refreshValue, REFRESH_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    refreshValue();
  }

  stopPolling() {
    this.#abortController?.abort();
    this.value = this.error = null;
  }

  isStale() {
    return this.value !== null && (this.error !== null || performance.now() - this.#valueTime > MAX_FRESH_AGE_MS);
  }

  // Returns why `value` is missing or old, or an empty string.
  describeProblem() {
    const ageSeconds = Math.round((performance.now() - this.#valueTime) / 1000);
    const age = this.isStale() ? `This data is ${ageSeconds} s old.` : "";
    return `${age} ${this.error?.message ?? ""}`.trim();
  }
}
