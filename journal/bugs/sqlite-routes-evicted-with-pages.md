# A SQLite process with many tenants opened none in a store outage

**Cause.** A route lived in the database's handle, of which a process keeps 256, because each holds a socket. Without the store, a controller answers no lookup by name.

**Fix.** Routes have a cache of their own, without sockets or tokens. The server confirms the name by its version, and a stale route is looked up by id, which a controller answers without its lease.

The open also waited twice its timeout: SQLite unlocks a file when it closes it, and that first use opened it again.

**Tests.** The module `routes`.
