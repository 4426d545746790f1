# After one slow read, a server followed its own wrong clock

- **Found by** the core tester, a model.
- **Cause:** a reading of the store's clock is as uncertain as its round trip, and replaced the previous one. The wide interval contained the wrong local time, so the two
  outvoted the controller until the next read.
- **Fix:** a reading with an uncertainty above 2.5 s is ignored. The store's `Date` alone has 2 s.
- **Second fix:** a local clock that was 1 to 2.5 s ahead still lay within the store's interval. A controller that is behind by as much gives the same readings, so
  the server cannot tell which is wrong. It now takes the time nearest to its own that is within 1 s of both. If they are over 2 s apart, it dates commits 1 s after the
  earlier one, since a `Date` is rarely that old when it arrives. A slow reading also no longer replaces a more precise one that it contains.
- **Rejected:** intersecting all readings of the store would narrow its interval, but keeps a stale bound after a small step of that clock.
- **Cost:** a controller whose clock is wrong by 1 to 2.5 s now shifts times, by at most 1 s, or up to 1.5 s if the store's `Date` is over 2 s old on arrival.
  A server whose reads all take over 0.5 s knows only two clocks, and uses the safer of the two.
- **Tests:** `a_slow_response_does_not_confirm_a_wrong_local_clock`, `one_wrong_clock_shifts_the_time_by_at_most_a_second`.
