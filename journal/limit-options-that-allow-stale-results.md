# Options that allow stale results

A review of the documented limits, by a model, listed four. One is fixed, and the others break no promise.

| Case | Outcome |
|---|---|
| SQLite with `max_lag_ms` opened a renamed database by its old name. | Fixed, since each open [confirms the name](bugs/sqlite-rename-after-open.md). The test is `versions::a_connection_that_may_lag_does_not_open_a_database_by_its_former_name`. |
| `may_lag` lets a former owner report a lower LSN. | P1 says: "A request for changes or diagnostics may set `may_lag` to skip the confirmation." It is off by default. A server that asks nobody cannot tell a history in which it was fenced from one in which it was not. SQLite uses it only between confirmed requests. |
| A wrong `not_modified_since` gives an outdated page. | The protocol says: "the client promises that the pages did not change after that LSN". No client sets it by itself. The commits in question are not durable yet and may not have arrived, so checking the promise is the wait that the option exists to avoid. |
| `open_database` by id succeeds on a route hint for a deleted database. | "Catalog reads" covers "every successful answer of a controller", and a hint is part of a refusal. The handle has only the page size, and "the server checks each request". Hints serve an outage of the store, in which no node can confirm that a database still exists. |
