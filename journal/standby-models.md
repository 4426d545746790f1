# Models of the standby and of the seal with one CAS

## Problem

A failover pauses commits for 2 s at peak load, because each database needs a claim, a replay and a lookup. A prototype reached 0.3 s with two changes of the protocol: a seal that fences first and needs one CAS, and a
standby that the manifest names in advance. Neither is built yet. Their first models were two separate programs outside the tests, with 29 mutations. They omitted the deletion of layers, writer epochs, leases, packs,
a change of the ensemble, restarted members, and each other. An entry was also durable as soon as it was appended, so they could not show what a standby does with a fed commit that the seal excludes.

## What the models have now

`testing/protocol-model` has both, as `direct_seal` and `standby`. The comment of each module lists its rules. All 29 mutations still give a counterexample, and so do 16 new ones.

| Scenario | States | Adds |
|---|---|---|
| Two sealers, and a fallback to the store | 1,223,496 | |
| Two restarts, one with a lost disk | 521,227 | Restarted members; no quorum confirms a sealed log, on which [leases](former-owner-leases.md) rely |
| A change of the ensemble, and a restart | 1,314,227 | Both ensembles are required during the CAS |
| Two checkpoints, and the copy of the tail | 71,475 | Packs and their deletion |
| The tail of a promotion | 12,383 | Writer epochs, and an entry that is fed but not durable |
| Attaches beside a promotion | 9,656 | |
| Barriers | 25,528 | A barrier that is not durable yet |
| A change of the standby, and a second attach | 18,857 | |
| Layers | 7,733 | A former owner compacts after the promotion; sweeps and branches |
| Leases | 95,480 | `former_owners` |
| A promotion on the real seal, with two commits | 291,092 | Both models together |
| The same with a commit and a barrier (`--ignored`) | 4,375,603 | |

## What they showed

- **A standby counts as a former owner.** It can have promoted itself without any write, so an attach or a deletion that passes it must record its log in `former_owners`. Its own first write must record the owner that it has
  replaced. The design lacked both rules, and without either a revoked token is served.
- A promoted standby must write the manifest before it deletes a layer or creates a branch, and must read it when a layer is missing. The former owner's flush needs no barrier, and can replace a layer after the promotion.
- No rule of the design was found to be wrong.

## Options for the two together

| Option | Result |
|---|---|
| A seal is one step that selects any end from the acknowledged entries on | It is what the seal's model proves, and keeps the other scenarios below 100,000 states. Used for those. |
| The first owner's log is the seal's own state | It checks that abstraction: five mutations of the seal violate a property of the database. One commit and one barrier already need 4.4 million states, so the quick test has no barrier. |

## Not modelled

Pipelined entries, receipts, pending holds and the 10 s without an expiry, the leases of followers, a second change of the ensemble, the steps of a seal in object storage, and liveness. One revocation stands for every
change of holds, limits and retention. A check of the standby with two commits, one of each other step, layers and leases exceeded 10 GB of memory, and has not been completed.
