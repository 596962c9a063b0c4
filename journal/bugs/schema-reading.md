# Reading the schema features

An independent reading of row security, column privileges, `MERGE`, deferrable keys, index methods, list and hash partitions, temporary
objects, views, grouping sets, aggregates, event triggers and transition tables. Each suspicion ran on PostgreSQL 15 and on TallyDB, with
several sessions where it needed them.

| Pass | Question | Defects |
|--:|---|--:|
| 1 | Which paths reach a row or column? Which keys and schedules are extreme? | 7 |
| 2 | Which later DDL invalidates a stored definition? | 1 |
| 3 | Can a name resolve to something else? What happens after a lock wait? | 2 |
| 4 | Does each command work on each kind of relation? What selects columns without naming them? | 2 |
| 5 | Does a printed view definition restore the same view after its table has changed? | 2 |
| 6 | The same, for 17 forms of view and 7 changes | 2 |

None of these passes came back empty. [A second reading](#where-features-meet) followed.

## Preconditions that did not hold

| Pass | Shortcut or retained state | Precondition | Defect | Fix |
|--:|---|---|---|---|
| 1 | Hash pruning compares a range with the successor of its first key | Every key has a successor | `key IS NULL` crashed the server: NULL is the byte 0xFF | Test for it; a generator of NULL and boundary keys |
| 1 | A deferrable key counts the newest entries | No open transaction is deleting one | 23505 where PostgreSQL waits and succeeds | Wait for the writers of both rows, and count again |
| 1 | Only the check locks a deferrable key | Nobody relies on the order of the writes | The first writer failed at `COMMIT` | A write takes the lock if it is free |
| 1 | A policy reads columns without privileges | They are columns of its own table | Its subquery read ungranted columns of another | Exempt only its own row |
| 1 | Each analyzed column needs a privilege | The statement names it | An unrelated expression index gave an upsert 42501 | The same exemption |
| 1 | Index functions run as the owner | They leave nothing in the session | An owner changed the `search_path` of a superuser who ran `REINDEX` | `RestrictedOperation`, shared with `REFRESH` |
| 1 | `information_schema` filters by table privileges | There are no others | Tables with only column grants were missing | Filter by both |
| 2 | `TransformExpressions` visits the stored expressions | It knows every kind | After two enum labels were renamed, a policy showed the hidden rows and hid the others | Visit policies |
| 3 | A written name is a stored table | No transition table has that name | `DELETE` emptied the stored table | 0A000, as in PostgreSQL |
| 3 | An aggregate expands to calls | The caller may execute them | 42501, where PostgreSQL tests the aggregate's owner | Not fixed; documented |
| 4 | A view restores the column names of its creation | Dropping an unused column changes nothing | With `FROM t q (x, y)`, the view read and updated the next column | A dropped column keeps its position |
| 4 | A policy's subquery is stored as text | It names every column that it uses | After `ADD` or `DROP COLUMN`, `NATURAL` or column aliases showed hidden rows | 0A000 for the change |
| 5 | `pg_get_viewdef` omits dropped columns | No alias applies by position | The restored view read the next column | Print a NULL column in that position |
| 5 | It wraps a changed table in a subquery | The view is only read | After `ADD COLUMN`, no restored view was updatable | Only if the change can affect the query. A renamed column still needs it |
| 6 | That subquery restores the old column names | The view shows none | After a rename, a restored `to_jsonb(t)` had the old keys | 0A000 for the rename |
| 6 | The same | The view needs no primary key | A restored `GROUP BY id` that reads other columns fails with 42803 | Not fixed; documented |

The defects of passes 4 to 6 have one cause: stored queries name their columns. Binding each reference to a column number, as is done
for tables and functions, would remove those refusals.

## The order of writers of a deferrable key

PostgreSQL checks a key again only if its insertion saw another entry, and then waits for every other open writer. Shared locks for the
later writers would reproduce that, including its deadlock between the second and third writer when the first rolls back. We chose one
exclusive lock that a write tries to take without waiting. Two writers behave as in PostgreSQL. In the case of three, the next holder of the
lock keeps the key and the other gets 23505.

## Wrong guesses

We expected a planner rewrite to pass a hidden row to a function. About 50 statement shapes, on a table and four views and with up to three
kinds of policy, found none. Three differences were on PostgreSQL's side:

- It passes hidden rows of a `security_barrier` view with `UNION ALL` to the outer conditions.
- `key IN (...) AND key IS NOT NULL` loses a row of a range-partitioned table. The generator therefore turns its pruning off.
- `WHERE a = 1 GROUP BY ROLLUP (a) ORDER BY a NULLS FIRST` does not return the total first.

## Where features meet

| Pass | Question | Defects |
|--:|---|--:|
| 7 | 32 stored definitions under 11 changes; random transactions of `MERGE`, view writes, GIN reads, deferrable keys, `REFRESH` and transition tables on escrow, temporary and partitioned tables | 2 |
| 8 | Cached plans of two sessions, under temporary objects, `DISCARD`, roles and policies | 0 |
| 9 | Policies and views over 13 kinds of source under 13 changes; a group that is not finalized, and its return to 0.1.0 | 0 |
| 10 | Large and repeated `REFRESH`, event triggers, temporary tables behind PgBouncer | 0 |

| Shortcut | Precondition | Defect | Fix |
|---|---|---|---|
| An increment is a reservation unless it fires a row trigger | Statement triggers need no rows | Transition tables omitted incremented rows, so an audit trigger recorded nothing | Such an update locks the row; the escrow generator creates these triggers |
| A rename is safe if a policy's names give the same column indexes | The policy does not contain both names | After `id` became `level`, `id = documents.level` read the outer `id` and showed hidden rows | Compare the names too (0A000) |

Three known differences were also removed:

- `LOCK TABLE` accepted more privileges than PostgreSQL 15 does in its two weakest modes.
- `REFRESH` took its snapshot after the wait for the view's lock. It now takes it before. That alone would give 40001 at `READ COMMITTED`
  when a source is refreshed during the wait, so in that case it takes a new snapshot.
- The validation of a foreign key ignored the parent's forced policies. It gives 0A000, except for an empty table, which migrations need.
  We still validate the referencing rows that a policy hides, because skipping them would mark a violated key as valid.

Two differences were on PostgreSQL's side: its `MERGE` omits a row that changes partition from the transition tables, and a function
kept a plan that a temporary table or a role change had outdated.
