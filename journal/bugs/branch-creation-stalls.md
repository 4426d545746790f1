# The creation of a branch stalled after the faults had ended

- **Found by** one run of the recorded check, which the tester of the core, a model, wrote. It had no log servers, and the host's load average was about 75 on 32 CPUs.
- **Symptom:** every `create_branch` of one parent got `unavailable` after 60 s, until the run was killed 2 minutes later. Its record was therefore not checked.
  The parent's manifest had the branch's id, but the branch had no manifest yet, so its cleanup and a purge logged `data_corrupt`.
- **Cause:** not determined. In the first seconds, several shutdowns on that server left tasks behind that were opening, reading or writing local files. The branch probably waited for a flush in such a task.
- **Not fixed,** and there is no test. Whether a restart of the server ends the stall was not tried.
