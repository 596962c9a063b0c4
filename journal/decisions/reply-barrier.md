# The reply barrier and the lifetimes of a transaction

## Problem

Row locks are released before a commit is durable, and a primary can be deposed without knowing it. A reply is therefore safe only after
what it shows is published and the epoch is confirmed. In release 0.1.0, each read path had to request that wait with a flag. A repeated
`pg_try_advisory_lock` and reads of the catalog did not, so a deposed primary answered them.

One class also held the state of the connection, the transaction and the statement. A second open portal or a statement inside a
function would have overwritten the first one's snapshot and deadline.

## Which replies wait

| Option | Result |
|---|---|
| Set the flag in the paths that lacked it | Every new feature can repeat the defect, and nothing fails until a partition. Not built |
| Every reply waits | Each `UPDATE` of a busy row waits for its predecessor's publication under the lock. Holding locks that long gave about 9,500 commits/s ([contended-rows.md](contended-rows.md)) |
| **Every reply waits, with one exemption** | A write that changed every row that it locked answers at once. Its transaction cannot commit unless its dependencies do |

A forgotten call now costs latency and not correctness. The price is that `SELECT 1` on a primary also confirms the epoch.
`StatementScope` itself denies the exemption to a write that locked a row without changing it, so the executor cannot claim it by mistake.

## Lifetimes

| Object | Owns |
|---|---|
| `TransactionConnection` | The attachment to an epoch, `ConnectionLocks` and `ReplyBarrier`. Session locks and dependencies outlive transactions |
| `Transaction` | The write set, savepoints, the serializable footprint and the id |
| `StatementScope` | The snapshot, the number of visible writes and the deadline. Any number can be open |

A stack of statements inside the transaction would serve functions but not portals, which end in any order. Statements are therefore
objects of their callers, and each records its transaction's number, so that use after the transaction's end is detected.
