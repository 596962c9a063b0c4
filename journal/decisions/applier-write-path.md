# The applier's write path

**Problem.** The applier called `TableWriter` with its own defaults, routing, checks and change of role. Independent model testers found that it
ignored domains and deferrable keys, misplaced rows, and ran an ordinary role's code as a superuser. Each was a rule that the executor has and the copy lacked.

| Option | Result |
|---|---|
| Add each missing rule | Rejected. The next rule of the executor would be missing again |
| Generate SQL text for each change | Rejected without a measurement. SQL cannot select one of several equal keyless rows, tell 1.0 from 1.00, compare `json`, or update an `ALWAYS` identity column |
| The operators that `COPY` and `MERGE` use for one row | Chosen. `AnalyzeRowWrite` builds the plan, and `AttachWriteRules` omits foreign keys and triggers in one place. The applier only finds and locks the old row |

Each change is also a statement of its own. Before, a batch was one statement, whose stable functions could not see the batch's earlier rows.
The role changes for every row: a test of whether an expression can run code was the cause of the access hole.

## Cost

One-node groups and a source of release 0.4.0, with tables of an ordinary owner. The copy has 1,000,000 accounts and four workers, and the backlog
200,000 transfers of three changes. Three alternating runs on 18 cores that other processes also used, at a load average of 60. The rows were compared after each backlog.

| | Release 0.4.0 | Now |
|---|---|---|
| Copy, seconds | 1.61, 1.60, 1.54 | 2.00, 1.53, 1.46 |
| Copy, CPU seconds of the node | 4.19, 4.20, 3.87 | 5.08, 4.48, 4.49 |
| Backlog, seconds | 1.72, 1.77, 1.74 | 1.99, 1.89, 1.91 |
| Backlog, CPU seconds of the node | 3.77, 3.90, 3.86 | 4.13, 4.06, 4.11 |

A later series, after each change also ended its statement and with other changes of the server, ran on a busier machine:

| | Release 0.4.0 | Now |
|---|---|---|
| Copy, seconds | 1.58, 1.61, 1.40 | 1.95, 1.67, 1.73 |
| Copy, CPU seconds of the node | 3.64, 3.75, 3.62 | 4.32, 4.20, 4.30 |
| Backlog, seconds | 2.02, 2.11, 1.90 | 2.15, 2.63, 2.34 |
| Backlog, CPU seconds of the node | 3.93, 4.41, 4.15 | 4.38, 4.81, 4.98 |

So a copy takes about 15% more CPU time, and a backlog 10 to 18% longer. Prefetching moved to the node's storage pool in the same change; a backlog with cold rows was not measured again.

## The differential test

`test_applier_differential.py` gives each transaction to a subscriber and, as SQL of the owner, to a reference group. It compares the SQLSTATE and the rows of each partition.
Its first failures were statements with two errors: SQL reports an invalid literal before a missing privilege. The generator now makes one error at a time.
All 200 seeds pass; release 0.4.0 fails 11 of the first 12.

## A copy waits for the prepares of PostgreSQL

Reproduced with one open prepare and `REFRESH PUBLICATION`: after 8 s neither a group nor a subscriber of PostgreSQL 15 had copied the new table, both had applied a later
commit to another table, and both copied it after the decision. This matches PostgreSQL, whose slot creation waits for every open transaction.
A snapshot without a slot would have to be matched to the stream by transaction ids, which is a new mechanism.

## Not fixed: no change is applied during the copy of a whole table

The design that needs no second slot: the stream continues and spools that table's changes, and the copy's transaction replays them before its commit.
It was not built. Such a copy cannot resume, and every error of the stream, including the 0.5 s lock timeout of a batch, would then restart it.
The worker's wait for the stream would also be a wait that the deadlock detector does not see.
