# `commit_stream` returned `Ok` with nothing stored

Found by the tester of the clients, a model.

**Symptom.** If the caller's record stream failed with `lsn_expired`, the call succeeded and the writer's durable LSN rose.

**Cause.** The writer took `lsn_expired`, and a fence at the commit's LSN, as proof that an earlier attempt was stored, whatever had returned them. The rewind did the latter too.

**Fix.** That rule applies only to the server's answer to `BeginStream`, after an attempt has sent `FinishStream`. An error of the records loses its `final_lsn`. It costs nothing.

**Tests.** `streaming::error_of_the_records_is_not_taken_for_the_answer_of_the_server`, and `stream_whose_response_was_lost_is_recognized_as_stored` for the rule itself.
