# The sizes of commits in `db log`

An operator who looks for a mistaken `UPDATE` or `DELETE` saw only times and database sizes, and such a commit seldom changes the size.

| Option | Result |
|---|---|
| A field in the commit table | It needs a new layer version, and existing history would lack it. |
| The change feed | It ends at the latest commit, and names all pages of a layer file. |
| The bytes of the records in the layers | A flush adds redundant images that look like records, so the sum would be wrong. |
| **Count the pages that have a record at each LSN** | Chosen. A redundant image has the LSN of a real change, so the count is exact. |

The count reads the delta layers that overlap the listed commits, one at a time and without filling the cache. It is limited to 256 MiB per request, and to the admin token, because a tenant could otherwise keep a server scanning.
