# A flood delayed the reads of other connections by 138 ms

- **Found by** `extreme_inputs_stay_within_the_memory_limit_and_delay_no_other_database`, which failed in about a third of its runs after the [memory accounts](../memory-accounts.md#sockets) had been added.
- **Wrong guesses:** a stall of the virtual machine, an error of the measurement, an uncharged parse in the read loop, and a panic's backtrace. Probes and a profile showed none. The delay was always 133 to 141 ms, whatever the flood, and 0.5.0 had no read above 80 ms.
- **Cause, inferred from those times:** while a flood holds the socket memory, every socket's allowance is 4 KiB, so a page of 8 KiB is sent in three parts. The peer delays its acknowledgement of each part by 40 ms, and the sender polls after 1, 2, 4 and up to 32 ms. Two such waits take 138 ms.
- **Fix:** a send of at most 20 KiB into an almost empty queue is never split. A stalled socket can therefore hold 20 KiB more, which the next sweep charges.
- **Limit:** larger responses are still split during such a shortage, and can meet the same delay on links with large packets.
- **Test:** `an_idle_socket_sends_one_whole_page_while_the_memory_is_exhausted`, and the unchanged test above.
