// Calls the HTTP API, and keeps the results of periodic calls together with their age.

const REFRESH_INTERVAL_MS = 1000;
const MAX_FRESH_AGE_MS = 3 * REFRESH_INTERVAL_MS;
// Exceeds the API's 10 s of retries, so that the page shows the cause of a refusal.
const REQUEST_TIMEOUT_MS = 12000;
// An unanswered request does not stop the next one. Three resources then use at most the six
// connections that a browser opens to one host.
const MAX_PENDING_REQUESTS = 2;

// LSNs use 63 bits, and a Number has 53.
const parseLsn = (key, value, context) =>
  key.endsWith("_lsn") && typeof value === "number" ? BigInt(context?.source ?? value) : value;

export async function fetchJson(path, token, signal) {
  const response = await fetch(path, { headers: { Authorization: `Bearer ${token}` }, cache: "no-store", signal });
  const body = JSON.parse(await response.text(), parseLsn);
  if (response.ok) return body;
  throw Object.assign(new Error(`${body.error.code}: ${body.error.message}`), { status: response.status });
}

// The latest result of a call that repeats independently of all others.
export class PolledResource {
  value = null;
  error = null;
  // When the request that produced `value` was sent.
  #valueTime = 0;
  #intervalMs = REFRESH_INTERVAL_MS;
  #abortController = null;
  #handleChange;

  constructor(handleChange) {
    this.#handleChange = handleChange;
  }

  // Discards the result, and calls `fetchValue(signal)` from now on.
  startPolling(fetchValue, intervalMs = REFRESH_INTERVAL_MS) {
    this.stopPolling();
    this.#intervalMs = intervalMs;
    const { signal } = (this.#abortController = new AbortController());
    let pendingCount = 0;
    const refreshValue = async () => {
      if (pendingCount >= MAX_PENDING_REQUESTS) return;
      const startTime = performance.now();
      pendingCount += 1;
      const [result] = await Promise.allSettled([
        fetchValue(AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)])),
      ]);
      pendingCount -= 1;
      if (signal.aborted || startTime < this.#valueTime) return;
      this.error = result.reason ?? null;
      if (!this.error) [this.value, this.#valueTime] = [result.value, startTime];
      this.#handleChange();
    };
    const timer = setInterval(refreshValue, intervalMs);
    signal.addEventListener("abort", () => clearInterval(timer));
    refreshValue();
  }

  stopPolling() {
    this.#abortController?.abort();
    this.value = this.error = null;
  }

  isStale() {
    const maxAgeMs = MAX_FRESH_AGE_MS + this.#intervalMs - REFRESH_INTERVAL_MS;
    return this.value !== null && (this.error !== null || performance.now() - this.#valueTime > maxAgeMs);
  }

  // Returns why `value` is missing or old, or an empty string.
  describeProblem() {
    const ageSeconds = Math.round((performance.now() - this.#valueTime) / 1000);
    const age = this.isStale() ? `This data is ${ageSeconds} s old.` : "";
    return `${age} ${this.error?.message ?? ""}`.trim();
  }
}
