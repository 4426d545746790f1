# One database token exhausted the controller's memory or descriptors

Found by the stress tester and the access tester, both models.

**Cause.** A discarded range became one record per page while the body was parsed, and only the body's bytes were charged. All bodies shared one
semaphore without shares. The controller ignored its descriptor limit.

**Fix.** The parser keeps ranges, which are charged and then expanded on a blocking thread. The budget is a resource of the scheduler, with a share per database
and a reserve for the admin token. A read token is refused before its commit's body is read. `--max-connections` is reduced to three quarters of the descriptor limit.
A connection that is being refused yields its slot; without that, refused connections of the token still filled the reserve.

**Measured.** 200 commits that each discard 1,048,576 pages took the controller to 626 MiB, instead of 2,351 MiB.

**Cost.** One database can have two bodies of 128 MiB in progress, instead of three.

**Tests.** `http_overload::stalled_bodies_of_one_database_block_no_other_call`, `body::tests::discarded_ranges_are_charged_and_keep_their_order`,
`authorization::refused_database_tokens_do_not_keep_the_connections_of_operators`.
