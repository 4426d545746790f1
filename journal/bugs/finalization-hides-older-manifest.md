# The finalization made an outdated manifest look current

Found by a tester of the fixes, a model.

**Symptom.** A manifest went back by one version while its server was down, and `cluster finalize` ran. The database then opened at LSN 29 instead of 126, without an error.

**Cause.** A regression. The finalization rewrites the manifests of down servers to fence older processes. That raised the outdated one to the version of its copy, which was the evidence.

**Fix.** It leaves a manifest alone that is older than its copy, so the attach reports it.

**Cost.** One listing for each database of a down server.

**Test.** `the_finalization_does_not_make_an_outdated_manifest_look_current`.
