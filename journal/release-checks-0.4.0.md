# Simulation, soak and upgrade checks of 0.4.0

All ran on one 32-core machine that had other work. None found a lost commit or a wrong page.

| Check | Code | Result |
|---|---|---|
| Simulation | With the four fixes below | At least 1,000 fresh seeds of nine profiles pass. The plan was 5,000 of each. |
| The profiles `partition` and `realistic` | Before the last fix | 240 and 40 seeds pass. |
| Reproducers of earlier bugs | Before the last fix | 225 of 234 pass. Four of the other nine passed when repeated, which does not explain their failure. Two are known issues, and three are unexplained waits. |
| Soak, 30 minutes | 4056220 | No violation in 572,369 compared pages, and constant memory. **It fails:** `reclaim_delay_s` was 1,790 (limit 60), and the catalog grew by 21%. Neither is diagnosed. |
| Upgrade under load, rollback and finalization; data of all three earlier releases | Before the last fix | Pass |
| Installation from a Git URL and from the wheel | d449b59 | The demo passes with both. |

## What the simulation found

| Bug | Failing seeds |
|---|---|
| A restore failed with `data_corrupt` if its import was moved at once. | 5 of 4,500 |
| A replaced controller overwrote the list of witnesses, so a power loss then needed `accept-store`. | 1 of 25,000 |
| A server refused `follower_count` just after the finalization. | 2 of 2,500 |
| A deletion that a damaged inherited log blocked answered `unavailable` instead of `data_corrupt`. Stopping all logs concurrently had caused it. | 6 of 750 |

All four are fixed. The [independent check](independent-check-0.4.0.md) was not repeated after them.
