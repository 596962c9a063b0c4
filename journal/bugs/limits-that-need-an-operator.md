# Two documented limits that need an operator

A model read the manual and the history for failures that had become documented limits. These stay; both verdicts come from reading, not from a new run.

| Limit | Verdict |
|---|---|
| A removed voter that runs a release before 0.4.0 can elect a primary together with one old disk, and an odd group tolerates no old disk while a node runs 0.3.0 | The vote is that of the earlier executable, and the two nodes need no contact with a current one. `status` reports no tolerance until the operator confirms that those copies are erased |
| Without a regular `fleet reconcile`, `--after-restore` leaves a payment undecided once a group has deleted outcomes | A group that has deleted the outcome of a commit equals one that never had the branch. Only a [sync point](../decisions/fleet-sync-points.md) separates them, and groups do not know each other, so a fleet command must create it. The command exits with 1 and names the payment |
