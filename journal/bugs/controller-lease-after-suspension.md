# A former leader could answer lookups under an expired lease

- **Found by** a review of the documented limits, by a model.
- **Symptom:** for up to 2 s, a lookup could resolve a reused name to a deleted id, after a suspension of the leader's machine or if two controllers had the same address and host name.
- **Causes:** the lease used only the monotonic clock, which stops in a suspension. A controller that found its own address in the head took over at once, although the leader could be running on another host.
- **Fix:** the lease also ends by the wall clock. The high half of the leader's random id is now a hash of the boot id and the network namespace, and only a process with the same one takes over at once.
- **No fix exists** for a pause that stops both clocks: the process sees the same times as without it. Only a request to the store for every lookup would notice.
- **Cost:** a read of the wall clock per check. After a crash, a controller in a new container, or the first one after release 0.2.0, waits 2.5 s like any standby. A forward step of the clock refuses lookups until the next renewal, within 0.5 s.
- **Tests:** `a_leader_whose_machine_was_suspended_has_no_lease`, `only_a_successor_on_the_same_host_takes_over_without_waiting_for_the_lease`.
