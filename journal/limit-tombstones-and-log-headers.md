# Tombstones and log headers are never deleted

No promise is broken: `docs/reference/guarantees.md` states that "the header and the final seal are kept forever", and `docs/internals/controller.md` that the audit lists all databases' objects at 4,000 keys per second, with no deadline for a late upload.

They cannot be deleted safely. A suspended process or a delayed request can act after any time, and a write with `If-None-Match` succeeds on an absent key. Without the final seal, a fenced server would acknowledge commits (the simulation's removed protection `DeleteFinalSeal`).
Without the tombstone, a late creation would revive a purged database, and the audit could not tell a late upload from the layers of a database whose manifest is lost.

The cost is one small object per purged database and two per server process. An audit takes a calculated 42 minutes longer per 10 million of them, and no request waits for it.
