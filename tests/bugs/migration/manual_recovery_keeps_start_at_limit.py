# flags: long
"""The active side is lost, and the operator recovers the follower as docs/migration.md describes. Its sequences keep the definitions of the
fence: after TRUNCATE ... RESTART IDENTITY, the table gets the id 2147483647, and the next INSERT fails with 2200H.

Promise: docs/migration.md ("If a side is lost for good"); in release 0.4.0, a migration does not change a sequence's definition.
Cause: FenceSequences (src/cli/migration_sequences.cc) sets START to the limit, and NO CYCLE. The saved definitions are only in the record,
which that procedure drops, and it did not mention them. --control restores START without the record.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_postgresql() as source:
    source.execute_sql("CREATE TABLE batches (id serial PRIMARY KEY); INSERT INTO batches DEFAULT VALUES")
    with open_group() as target:
        run_migrate("start", source, target)
        run_migrate("cutover", source, target)
    [(record,)] = source.execute_sql("SELECT obj_description('migration'::regnamespace)::jsonb")
    for statement in ["ALTER SUBSCRIPTION migration DISABLE", "ALTER SUBSCRIPTION migration SET (slot_name = NONE)",
                      "DROP SUBSCRIPTION migration", "DROP PUBLICATION migration", "DROP SCHEMA migration CASCADE",
                      "SELECT setval('batches_id_seq', max(id)) FROM batches"]:
        source.execute_sql(statement)
    if IS_CONTROL:
        source.execute_sql("ALTER SEQUENCE batches_id_seq START 1")
    else:
        for oid, saved in record["fenced_sequences"]:
            [(name,)] = source.execute_sql(f"SELECT {oid}::regclass::text")
            source.execute_sql(f"ALTER SEQUENCE {name} START {saved['start_value']} {'' if saved['is_cyclic'] else 'NO '}CYCLE")
    source.execute_sql("TRUNCATE batches RESTART IDENTITY")
    check_equal("ids after the restart", [source.try_sql("INSERT INTO batches DEFAULT VALUES RETURNING id") for _ in range(2)], [[(1,)], [(2,)]])
exit_with_result()
