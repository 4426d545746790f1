# A refused commit returned if only the manifest had the refusal

- **Found by** a tester of [the previous fix](older-copy-revives-refused-commit.md), a model.
- **Symptom:** a move refused LSN 2, and its server crashed before its log had stored the refusal. The next writer started at LSN 1. After the loss of the manifest and its copies, or on an older main bucket, the database had LSN 2.
- **Cause:** the refused commit was in the log, and every record of its refusal was among the manifests.
- **Fix:** the released manifest names the stream and its last LSN. The next attach stores an empty object with both in the former owner's log, before it reports any LSN. Attaches and recoveries treat it like the log entry of a refusal.
  It needs no format level: release 0.4.0 drops the field, and behaves as before.
- **Rejected:**
  - A record from the releasing server alone. Before its CAS the refusal is undecided, and after it the server can crash.
  - Another object beside the manifest's copies, which is lost with them, and which an older main bucket lacks.
  - An entry in the next owner's log, which can be trimmed before the former owner's.
  - Flushing the pending commits instead of refusing them. If the CAS does not land, that layer has a commit which no log has, and counts as the proof of an outdated manifest.
- **Cost:** after such a release, the attach takes a GET and a PUT more, and waits while the former log's store is down. The scan of a sealed log sends one LIST beside its reads.
- **Remains:** until a server has attached the database, the commit's outcome has not been reported, and either is valid. Below format level 4, the manifest cannot have the field.
- **Tests:** `a_refused_commit_does_not_return_if_its_server_has_not_logged_the_refusal`, `the_record_of_a_refusal_is_trimmed_with_its_log`. The first replaces an expected failure, which had simulated the crash by returning
  the log's whole prefix to an earlier state. It stalls the server's writes and kills it instead, and adds the two cases of an older main bucket.
