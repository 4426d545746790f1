# Connections without a token exceeded the memory limit and took the operators' reserve

Found by the stress tester and the access tester, both models.

**Cause.** A connection kept its slot, and up to 128 KiB of HTTP header, for 30 s before it had shown a token. An HTTP call beyond the limit also needed a binary
connection to its own controller, which was refused.

**Fix.** A full node evicts its oldest connection that has not been admitted with a token, and the number of such HTTP connections is limited in the same way. A shorter timeout
would not do, because a client can reconnect. While an HTTP call with the admin token is in progress, a binary connection with that token is served beyond the limit for one second.

**Cost.** An idle monitoring connection may be closed early. An evicted connection sees a reset and not `throttled`.

**Tests.** `limits::connections_without_a_token_yield_their_slots`, `limits::only_the_latest_incomplete_http_requests_keep_their_buffers`,
`http_overload::an_admin_call_can_connect_to_its_own_controller_beyond_max_connections`.
