# HTTP calls ignored unknown input

- **Found by** the client tester, a model.
- **Symptom:** `POST /v1/cluster/finalize?dry_run=true` finalized, and other calls ignored an `id` in the body.
- **Cause:** handlers without parameters or without a body did not extract them.
- **Fix:** they take `NoParameters` or an empty body.
- **Cost:** none.
- **Test:** `every_call_refuses_an_unknown_query_parameter_or_field`, which takes the calls from `/openapi.json`, apart from those for backups.
