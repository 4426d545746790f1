# Extreme inputs counted the flood's requests as later refusals

- **Found by** seed 8 of `extreme-inputs --many-databases`, [with 332 and 572 refusals](../task-limits.md#the-first-runs-with-many-databases) on a saturated host.
- **Symptom:** of five further runs, four of them on two CPUs, none had a refusal. In one, a new writer of the flood fenced the check after the flood.
- **Cause:** a fault of the generator. It closed the flood's 2,048 connections and went on, but each still gets a turn for the requests that it had sent.
- **Fix:** the generator waits until the server has closed them. Its checks are unchanged.
- **Test:** none beyond that seed.
