# The store's time stayed ahead after its clock was corrected

- **Found by** the tester of the core, a model.
- **Symptom:** the object server's clock was 13 minutes ahead for 2 s. When a page server's clock was ahead later, a version expired 8 s into a retention of 5 minutes.
- **Cause:** hyper caches `Date` per thread, and refreshes it only once the clock has passed the cached time. So two of the three clocks agreed on the wrong time. A node also kept a wrong reading for as long as all responses were too slow to replace it.
- **Fix:** the object server reads the clock for each response. A slow response ends a reading that it contradicts.
- **Test:** `date_follows_a_corrected_clock_on_an_open_connection` and `a_slow_response_ends_a_reading_that_it_contradicts`.
