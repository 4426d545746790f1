# Two failures in one ensemble

P1 promises that what no checkpoint has copied "survives the loss of any one of the three" log servers. Let members X and Y sync commit c, let Z lack it, and let the owner
acknowledge c and fail.

| Case | The history that no node can tell from it | Consequence |
|---|---|---|
| X and Y return to their state from just before c. | The owner failed before it sent c, and X and Y restarted. | That log must be sealed without an error, so this one is too. Only a state version that a third node stores before each acknowledgement would differ, and that is a third copy. |
| X and Y report lost data. | The same, but c was never sent. | No copy of c exists, so no design returns it. The sealer cannot tell whether there was a c, and reports `data_corrupt`. `cluster recover` keeps what Z has. |
| All three restart, X on its disk from just before c, and Y does not answer. | The same, but c was never sent and X's disk is intact. | Only one disk is lost, so c must survive, and only Y has it. The sealer must wait for Y in both histories. |

The first two lose two disks, so they break no promise. The third costs availability and no commit. An operator who knows that Y's disk is lost ends the wait by starting
Y on an empty directory.
