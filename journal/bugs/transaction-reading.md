# An independent reading of locks, sessions and writes

**Problem.** Escrow locking, routines, triggers, row identity, the single statement path and partitions were written at the same time.
Each passed its own tests. The schedule generator used none of the first three, so nothing tested where they meet.

**Method.** A model that had written none of it read `transaction/`, `pgwire/`, `sql/session/`, `sql/copy/`, the writing half of
`sql/executor/` and `planner/commuting_update` whole, and listed what each shortcut assumes. PostgreSQL's behavior came from running
about 70 schedules on both servers, not from its source. There were three passes; they found 18, 6 and 1 defects.
The last finding came from seed 18,104 of the transaction simulator.

## The 26 findings

"Ran" means that the defect was reproduced before its fix. The others were derived from the code, and have a test of the fixed behavior.

| # | Shortcut or state | Precondition that was not checked | Effect | Ran |
|--:|---|---|---|---|
| 1 | The lock mode is chosen before the `BEFORE` triggers | No trigger changes a key | A referenced key changed under `KEY SHARE`, which can orphan a child | Yes |
| 2 | With such a trigger, every column counts as assigned | Only for index maintenance | An upsert waited for foreign key checks | Yes |
| 3 | The row is marked as written when it is locked | No trigger skips it | An insert waited instead of failing | Yes |
| 4 | A lookup by key takes no snapshot | No `STABLE` trigger | The trigger read a later state | Yes |
| 5 | The same | No statement trigger writes first | 27000 | Yes |
| 6 | The same | No assignment takes a lock | Reversed lock order; deadlock | Yes |
| 7 | Constraints are checked after the lock | | A wait or another result where PostgreSQL fails at once | Yes |
| 8 | Keys are compared before generated columns have values | No generated key | An unchanged key waited for `KEY SHARE` | |
| 9 | A reservation is the next write of its transaction | No `CHECK` function writes | `UPDATE 1`, and the commit dropped the delta | |
| 10 | Reserved rows are sequenced in one record | They fit 128 MiB | `COMMIT PREPARED` could never succeed | |
| 11 | A bound is stored as an increment of zero | | `WHERE id < 2` conflicted with `RETURNING id` | |
| 12 | A failed delta is evaluated again | The error repeats | A cancellation was lost | |
| 13 | A forgotten deletion leaves the history complete | Nobody inserts the key | The new row was updated | |
| 14 | A log index orders a read and a removal | The entry is closed | An update could miss a row that moved in the same commit group | |
| 15 | A statement registers with the reply barrier before it waits | Nothing tests the barrier meanwhile | In a pipeline, a large locking read could send a pending version | |
| 16 | A connection has one pending interrupt | All are equally final | A cancellation, which a routine can catch, replaced a termination | |
| 17 | The list of DDL that open statements forbid | It is complete | `REINDEX` ran under an `UPDATE` that writes the old index | Yes |
| 18 | `SET CONSTRAINTS` searches every table | One schema | It deferred the constraints of other schemas | Yes |
| 19 | Equal bytes need no recheck | No volatile assignment | A value from before the lock wait was stored | Yes |
| 20 | A waiter follows a moved row | It stays in its table | A query on one partition could return a row of another; without a key, the move ignored `KEY SHARE` | |
| 21 | Partitions are locked when a scan reaches them | They are those of the snapshot | Rows of a dropped, detached, truncated or reindexed partition were omitted | Yes |
| 22 | The tables of an open statement are those that it names | No partitions | A session dropped a partition under its own cursor | Yes |
| 23 | The node's catalog version | It is as new as every snapshot | A sum saw half of a transaction that created a partition | Once |
| 24 | At READ COMMITTED the snapshot follows the table locks | Not a `STABLE` function | It read a newer index as empty | Yes |
| 25 | The same | The index is not an own later one | The same | Yes |
| 26 | A probe reads its version, and then the row | No commit in between, which a probe does not prevent | A duplicate key that the snapshot lacks gave no 40001 | Yes |

Three more were fixed independently during the reading: `COPY TO` read the table of that name in `public`, errors named that schema,
and a prepared statement kept its authorization for another role.

## Preconditions that hold

| Shortcut or state | Needs | Provided by |
|---|---|---|
| A cached row answers a snapshot read | No writer is between publication and installation | `HasWriter`; reservations install under the mutex that sequences them |
| A reserved row stays cached | Its lock exists | The reservation flag; `LoadReservedRows` after a promotion |
| Own deltas are added to a snapshot | It includes the version that was tested | The grant's dependency |
| A reservation ignores indexes and triggers | None appears while it is held | Table locks; the waits of a concurrent build; own DDL reads own deltas |
| A savepoint restores a reservation | Every prefix of the deltas was admitted | `partial_deltas` |
| A sequenced prefix is complete | No omitted record is unpublished | `last_omitted_index_`, `unlocked_call_count_` |
| A write's reply skips the barrier | No nested statement, snapshot read or unwritten lock | A nested statement raises the barrier at its end |
| `aborted` is final | The last entry is sequenced before the id ends | The order in `Transaction` and in the decision |
| A scan records its range when it is destroyed | That precedes validation | Portals close before a commit or prepare |
| A cursor reads the write set lazily | A rollback discards only later writes | `CloseAfterSavepoint` |
| A procedure commits | No outer statement is running | 2D000, compared through `EXECUTE` and SQL functions |
| A literal becomes a parameter | Same meaning, domain checks included | `IsTemplateEquivalent`; compared |

## Decisions

**Forgotten deletions.** Treating each one as a gap would fail every waiter on a busy row with 40001 whenever a purge of its table
commits. So the cached row has an upper bound of its last deletion, which is old for a row that stays cached. With first-in first-out
eviction, a queue table would still make one deletion from an accounts table a gap within seconds; keyspaces with few entries are now
evicted last. An exact answer needs a row id in the stored row, or a history on disk.

**Constraints before the lock.** Reading the snapshot before each wait would make a holder of one lock wait for a publication. Instead a
blocked update tests the cached version, and reads the snapshot only if that fails. This adds one lock attempt and one evaluation to a
contended update, outside the lock. Its cost was not measured.

**Left.** The other table of a foreign key is still locked when the statement starts, which can deadlock with DDL (6 of 2,400
schedules differed in this way). A later lock needs a new plan in the middle of a statement.

## The tests

- The generator now has triggers and routines; it found 13 differences in 800 schedules before the fixes. `test_differential_escrow.py` compares
  an escrow table with PostgreSQL under savepoints, cursors, routines, triggers, DDL and prepares. Partitions have fixed schedules only.
- A documented difference now names both results, and the statements of the open transactions that cause it. The rule for statements
  that resume together is still broad (3% of the schedules), and had hidden finding 19.
- Since 0.1.0, eleven tests of these layers were removed. Two expected 40001 after a key change, and have stricter successors. Nine tested
  automatic deferral; the two about increments beside `KEY SHARE` had no successor, and now have one.
- The transaction simulator found 33 of its 34 planted bugs within 3,000 seeds; `promotion_omits_deltas` needed 2,355. It missed
  `read_joins_started_round`, whose code has since been replaced; the new form fails at seed 16.
