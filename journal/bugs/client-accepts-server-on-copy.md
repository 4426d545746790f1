# A cluster on a copy of the bucket served the original's clients

Found by the tester of the clients, a model.

## Symptom

A staging server on a snapshot of the bucket got the address of a drained production server. It acknowledged the commit of an idle production writer,
and answered a Python read with its own page.

## Cause

Only the server checked: it looked for the marker of the client's controller, which a copy has if that controller ran when it was made. Python's read
client had never called a controller, and presented no id at all.

## Fix

Each node presents checksums of the endpoints and bucket names by which it knows its store: its own, and those of the nodes that it has verified. A
client uses a server that shares one with its controller. Otherwise it presents the server's process id to its controllers, which look for that
marker. `reopen_database` passes on what the first client knows.

## Rejected

The server's process id in every route makes a restarted server unusable without a controller, which the manual promises to work. The server's id does
not help, since a copy usually has the same ones. Comparing only the server's own location with the controller's refuses clusters whose nodes reach
the store through different URLs.

## Cost

One comparison per connection. A client needs its controller once for a server that has restarted without one and has a location that the client has
never seen. A server before 0.3.0 presents no location, and a copy with the original's URLs and bucket names has the same one. Neither is detected.

## Test

`a_client_refuses_a_server_on_a_copy_that_has_taken_over_an_address`, and for healthy clusters
`a_client_needs_no_controller_to_recognize_servers_with_other_endpoints`, in `crates/controller/tests/cluster/binding.rs`.
