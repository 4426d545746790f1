# An older manifest without the newest layer gives an earlier history, and no finding

- **Found by** a long run of the simulation: `recovery` seed 91000649 at commit f565ae3a, one of 1,000.
- **Symptom:** the manifest was replaced by its preceding version, and the one layer that only the later version listed was removed. `cluster recover` reported nothing, and the database fell from LSN 24 to 1.
- **Cause:** the log had been trimmed after that flush, and the manifest's copy is written once per generation and before deletions. The remaining objects were those of a database without these commits.
- **No fix:** evidence needs one more object write before every trim, and a third damage would remove that too. The manual listed this limit only for a removed manifest, and now has both.
- **Test:** the simulation's check expects the older manifest's LSN for this pair of damages (`find_rollback`) if no object has the marker of the next commit, and the last acknowledged one otherwise.
