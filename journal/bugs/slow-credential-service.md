# One refusal stopped all store requests while the credential service was slow

- **Found by** a tester who reviewed the fixes, a model.
- **Symptom:** the service answered after 6 s, and one PUT got status 400. No commit succeeded in 25 s, although the credentials were valid for an hour.
- **Cause:** the refusal [discarded the credentials](expired-credentials.md). Each request then started a fetch, and its timeout ended that fetch before it could succeed or fail.
- **Fix:** one fetch runs in a task that outlives the requests. They wait for its first second, and then use the last credentials.
- **Cost:** a lock for each request, as before. If the last credentials have expired, the store refuses requests until a slower fetch has ended.
- **Test:** `silent_credential_service_delays_requests_once`.
