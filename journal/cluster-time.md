# Time that one wrong clock cannot change

## Problem

Commit times never decrease, so one commit on a server whose clock was 600 s ahead misdated all commits of the next 600 s, and a restore to
"now" was empty. A clock that was behind made retained and held versions expire early on the next owner.

## Options

| Option | Verdict |
|---|---|
| Let commit times decrease | A search by time needs them sorted, and early expiry remains. |
| Use the controller's clock | Moves the single point of failure. |
| Refuse a server whose clock differs from the controller's | One wrong controller clock stops the cluster. |
| The median of the server's, the controller's and the store's clock | Chosen. Both remote times arrive with responses that a server gets anyway. |

The store's `Date` header has a resolution of one second. Each remote reading is therefore an interval, and the local time is used exactly
while it lies within one. With only two clocks, the result is an interval, and each use takes its safe end.

## Erasure

Garbage collection tolerated expired deltas up to the estimated size of an image, so 100 MB that had been overwritten with zeros stayed
forever. A better estimate would not bound the time for one deleted row. The age of a delta is not available either, since the commit
table that dates it may be gone. So each database erases periodically, at times derived from the clock and its id: a timer per attachment
would never fire for a database that moves every few minutes. The cost is one rewrite of each changed partition per period.
