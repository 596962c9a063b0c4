# flags: postgresql18
"""`migrate start` from PostgreSQL 18 exits with 0, and from then on every UPDATE and DELETE of a source table that has
REPLICA IDENTITY FULL and a generated column fails with 42P10. The manual prescribes that identity for tables without a
key and for splits.

Promise: O123 (a live database moves from PostgreSQL 15 or later; CreatePublication's comment: "Fails if the publication
would make an UPDATE or DELETE fail").
Cause: PostgreSQL 18 requires that a publication includes the generated columns of a replica identity.
MigrationSide::CheckTableCanBePublished (src/cli/migration_side.cc) does not check that, and CreatePublication does not set
publish_generated_columns. --control omits the generated column.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

GENERATION = "" if IS_CONTROL else "GENERATED ALWAYS AS (amount + fee) STORED"

with open_postgresql(18) as source, open_group() as target:
    source.execute_sql(f"""CREATE TABLE transfers (id int PRIMARY KEY, state text, amount bigint, fee bigint, total bigint {GENERATION});
        ALTER TABLE transfers REPLICA IDENTITY FULL; INSERT INTO transfers VALUES (1, 'pending', 100, 1), (2, 'pending', 5, 1)""")
    assert source.execute_sql("UPDATE transfers SET state = 'authorized'") == 2
    try_migrate("start", source, target)
    check_equal("UPDATE on the source", source.try_sql("UPDATE transfers SET state = 'settled' WHERE id = 1"), 1)
    check_equal("DELETE on the source", source.try_sql("DELETE FROM transfers WHERE id = 2"), 1)
exit_with_result()
