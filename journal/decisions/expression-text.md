# The text of stored expressions, and other catalog differences

## Problem

The catalog printed an expression as it was written: `amount > 0 AND status IN ('a'::varchar)`. PostgreSQL prints its analyzed tree:
`((amount > (0)::numeric) AND ((status)::text = 'a'::text))`. ActiveRecord parses that text for defaults and check constraints,
and other migration tools compare it with their models, so the difference was a wrong result for them.

## Options

| Option | Result |
|---|---|
| Patch the stored text (a function replaced the last `::int8` with `::bigint`) | Right only for a default that is one literal |
| Print our analyzed tree | Not built. Analysis has already expanded `BETWEEN`, `IN`, `NULLIF` and `IS FALSE` differently from PostgreSQL |
| Walk the parse tree and ask the analyzer for the type of each node | Chosen. The stored form is unchanged, and the casts come from the real overload resolution |

The cost is quadratic in the depth, so printing stops after 200,000 analyzed nodes and returns the stored text, as it does for constructs
that it does not know. Views keep their own layout: a printer for whole queries is several times larger, and no tested client parses one.

## Access control steps that differed

Of 126 steps that were compared with PostgreSQL, 14 differed. None granted more than PostgreSQL does.

| Steps | Decision |
|---|---|
| `COPY` to a file, `SET SESSION AUTHORIZATION`, `session_replication_role` | Fixed: 42501 precedes 0A000 |
| `CREATE TABLE AS ... WITH NO DATA` | Fixed: it needs no `SELECT` |
| `OWNED BY` another role's table, `USING INDEX` of another table | Fixed: 55000 |
| `pg_read_file`, `SELECT INTO`, `FOR UPDATE` of a subquery | The features are missing, and 0A000 is the required answer for every role |
| `WHERE false AND EXISTS (SELECT FROM secret)` | PostgreSQL omits the check only because its planner removes the subquery. Ours is kept |
| Two "Failing row contains" details | The SQLSTATE is the same. PostgreSQL repeats the values that the role itself assigned; we print no detail without `SELECT` |
| `tallydb_gid_outcomes` | PostgreSQL has no such view. The empty result is right: the gids are another role's |
| `ROLLBACK PREPARED` of an unknown gid | Succeeds by design. The next step shows that it does not block another role's prepare |
