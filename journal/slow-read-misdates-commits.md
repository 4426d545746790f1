# After one slow read, a server followed its own wrong clock

- **Found by** the core tester, a model.
- **Cause:** a reading of the store's clock is as uncertain as its round trip, and replaced the previous one. The wide interval contained the wrong local time, so the two
  outvoted the controller until the next read.
- **Fix:** a reading with an uncertainty above 2.5 s is ignored. The store's `Date` alone has 2 s.
- **Cost:** a server whose reads all take over 0.5 s knows only two clocks, and uses the safer of the two.
- **Test:** `a_slow_response_does_not_confirm_a_wrong_local_clock`.
