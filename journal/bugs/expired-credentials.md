# Expired credentials were not fetched again

- **Found by** the tester of outside services, a model.
- **Symptom:** with a clock 10 minutes behind, the store answered `ExpiredToken` to every request, and the node fetched nothing.
- **Cause:** the S3 library derives the expiry from the local clock and cannot invalidate its cache.
- **Fix:** after status 400, 401 or 403 the provider is replaced, at most every 2 s. If a fetch fails, the last credentials are used.
- **Cost:** one fetch per 2 s and pool while the store refuses requests.
- **Tests:** `refused_credentials_are_fetched_again_and_outlast_their_service`, and `each_status_for_expired_credentials_starts_a_fetch`. A reviewing tester, a model,
  noticed that the first fix omitted status 401.
