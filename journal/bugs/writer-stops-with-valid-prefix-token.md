# A writer with a valid prefix token stopped for good

Found by the testers of the connectors, of recorded histories and of volumes, all models.

**Symptom.** A writer kept raising `unauthenticated` after `set_token`, or after a controller had restarted during an exchange. An open database kept the rights of a former prefix token, and could not change between a prefix and a database token.

**Cause.** Each open database had a copy of its exchanged token, which `set_token` did not reach. The error of a failed exchange was dropped, so the server's refusal counted as final.

**Fix.** `unauthenticated` is final only if the application's current token was refused. An exchanged token is stored with the prefix token that it came from, and counts only while that is the client's.
A failed exchange, and a refusal of a fresh exchanged token, are `unavailable`. An open database derives its own link when the client first has a prefix token.

**Cost.** After `set_token` with a prefix token, an open database needs a controller for its next connection.

**Tests.** `tokens::*` of the client, for all four pairs of kinds.
