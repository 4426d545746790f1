# Usage counters go back after a crash

No promise is broken. `docs/operations/limits.md` promises that "nothing is counted twice", and that "a crash loses what followed the last manifest write: at most the last five minutes, plus 10,000 reads and 1 MiB. The counters then go back by that amount."
The counters are no committed data, and no request depends on them. An exact count of reads would need a durable write before each response. Manifests of format level 1 have no field for them.
