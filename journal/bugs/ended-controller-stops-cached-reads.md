# The announcement of an ended controller stopped cached reads in an outage

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** reads ended 30 s into an outage of the store, if a configured standby had restarted twice in the minute before, or a controller had run on a copy of the bucket.
- **Cause:** the server took both for [controllers outside its configuration](store-outage-stops-cached-reads.md). It had never connected to the short-lived process, and it did not verify announcements.
- **Fix:** an announcement makes the server connect to its configured controllers at once, and look for the sender's process marker. It ignores a sender whose marker the store lacks.
- **A controller on a copy that starts during the outage** cannot be verified by its marker. The server now answers an announcement with the head version of its last heartbeat reply. A controller that then reads an earlier head
  runs on a copy, and says so (`a_standby_that_starts_on_an_older_copy_during_an_outage_stops_no_reads`).
- **No fix exists** for a copy that has every write from before the outage. That controller reads exactly what a replacement would read in the original store while only the server and its controllers are partitioned, and then the reads
  must end. Its endpoints prove nothing, since one store can have several. `a_standby_that_starts_on_a_copy_during_an_outage_stops_no_reads` expects that failure.
- **A standby that ended before the server had connected to it** stayed unknown. An announcement now has the host name and the listen address, and a configured process replaces the earlier ones at its address
  (`a_standby_that_ends_before_the_server_connects_to_it_stops_no_reads`).
- **Cost:** one read of the marker per announced process, and one per announcement from a copy.
- **Tests:** `restarts_of_a_configured_standby_stop_no_reads_in_an_outage_of_the_store` and `a_standby_on_a_copy_stops_no_reads_in_an_outage_of_the_store`.
