# One tenant could exhaust the controller's memory

- **Found by** the tester of tokens, a model.
- **Symptom:** 25 connections of a revoked token that pipelined lookups took the controller above 1 GiB. So did four with listings, and name locks grew without
  a bound.
- **Cause:** each connection admitted 4,096 large futures and 1 MiB of output, and nothing counted across connections. Name locks had no limit.
- **Fix:** `TenantBudget` limits each tenant and all together. A request is charged before its handler exists, by the size of its largest response, and until
  that has been sent. A tenant's connection buffers at most one message and 2 KiB of refusals. Name locks have a budget too, and end with their token.
- **Rejected:** a small window per connection, of which 16,384 are allowed. Waiting instead of `throttled` would stop the pings by which a client detects a dead
  controller.
- **Cost:** A tenant with over 2,048 requests or 32 listings in progress gets `throttled`, which its client retries.
- **Test:** `tenant_limits.rs` in `crates/controller/tests/cluster`.
