# An upgrade rehearsal on a copy of the bucket destroyed the original's data

Found by the tester who reproduced the journal's known limits, a model.

## Symptom

The first upgraded node was started on a copy of the main bucket with the original log bucket. The original then had LSN 3 of 6. In a second case, a
deletion through a 0.1.0 controller on a copy deleted the original's database.

## Cause

Without any recorded pairing, the first was accepted. A peer without a process id was trusted.

## Fix

The first pairing of a level 1 cluster needs `s3_confirm_pairing`. A server executes a `delete` from a peer without a process id only if its own
controller's catalog has that deletion. The tests that send `delete` in place of a controller now present a process id.

## Rejected

Accepting the pairing while the catalog head is being renewed would spare a rolling upgrade the confirmation, but proves nothing about the log bucket.
Refusing all peers without an id would stop 0.1.0 clients and the rollback.

## Cost

One more upgrade step for a 0.1.0 cluster with a log bucket, and one lookup per deletion by a 0.1.0 controller. Commits and settings that are sent to
the HTTP API of a 0.1.0 controller on a copy still reach the original's servers. No fix is possible for those: they equal the requests of a 0.1.0
client with the admin token.

## Test

`the_first_pairing_of_a_cluster_of_release_0_1_0_needs_a_confirmation` in `crates/object-server/tests/connections.rs`, and
`a_deletion_without_a_process_id_needs_the_confirmation_of_the_controller` in `crates/controller/tests/cluster/binding.rs`.
