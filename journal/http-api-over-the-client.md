# The HTTP API is a client

## Problem

The HTTP API has catalog calls, which the controller answers, and data calls, which a database's owner answers. Both need the same
authorization, validation and error codes as the binary protocol.

## Options

1. **Serve HTTP on every page server, and redirect with 307.** This keeps the controller off the HTTP data path. But it needs a
   second set of handlers and permission checks in the server, and a 1 ms read path would share threads with JSON and base64 parsing.
   Common HTTP clients also drop `Authorization` on a redirect to another host or port, so the simplest script would get 401.
2. **Call the controller's functions directly, and forward data calls with the admin token.** The HTTP layer would then have to repeat
   every permission check, and a missed one would grant admin rights.
3. **Translate each call into Rust client calls that carry the caller's own token.**

Only the third was built; the others were rejected on the arguments above, without measurements.

## Decision

Option 3. The HTTP layer holds no privilege, so it cannot leak one. It gets retries through moves and failovers from the client, and a
standby controller serves the API by forwarding to the active one. A process test sends every call with seven kinds of token, and fails
if the OpenAPI document lists a call that it does not send.

Costs:

- Each call makes a name lookup and one more hop. Names are not cached, because a cached name could reach a deleted database's id
  after the name is reused.
- Clients are cached per token and thread (1,024). The signature is verified before the cache is used, so invalid tokens cannot evict
  anything.
- Commit bodies are buffered in the controller, hence the limits of 128 MiB each and 384 MiB in all.
- With TLS the controller connects to itself, so it must know a name that its certificate has: the option `controller`.
