# Restoring several groups together

**Problem.** After two groups were restored to the same time, a payment could be committed in one and unknown in the other.

| Option | Outcome |
|---|---|
| Restore to a time, and repair from the later archive | Needs the log after the point, which a disaster can have destroyed |
| Stop all commits for the point | Delays every transfer, although only decisions matter |
| Hold back `COMMIT PREPARED`, then log a marker in each group | Chosen. Prepares, rollbacks and plain commits continue |

A hold belongs to one epoch, and the first decision that passes an expired hold removes it. The marker is valid if the hold still exists
after the marker was sequenced, so validity depends on no clock. A failed attempt keeps its name, which rules out that two groups
validate one name from different attempts.

The archiver writes a small file when it copies a validity record. Searching the archive for the record would read 830 GB for each day.

`fleet reconcile` first guessed from the shape of a gid whether it is an XA id. A gid such as `2027_pay1_5` has that shape too, and a wrong
guess commits or rolls back the wrong branch, so `--match` is required. The command merges the groups' outcomes in key order from
snapshots, in constant memory; a query for each rolled-back gid in each group would need billions of round trips.
