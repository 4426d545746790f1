# Store connections used up a server's descriptors

- **Found by** the stress tester, a model.
- **Symptom:** with a limit of 1,024, a burst of flushes left no descriptor for clients for 15 s.
- **Cause:** an eighth of the limit was meant for the store, but nothing enforced it.
- **Fix:** each pool limits its concurrent requests and idle connections to a third of that share.
- **Cost:** with a low limit, requests queue: 42 run at once per pool at 1,024 descriptors.
- **Tests:** `concurrent_requests_stay_within_the_connection_limit`.
