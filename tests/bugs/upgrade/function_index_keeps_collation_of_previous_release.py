# flags: long 0.4.0
"""A function of 0.4.0 ignores the collation of its arguments. Its unique index must stay valid until it is defined again."""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

DEFINITION = "CREATE OR REPLACE FUNCTION fold(value text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(value)'"

with open_release_group(os.environ["TALLYDB_0_4_0"], 23000) as group:
    execute_sql(group.connect(), f"""{DEFINITION}; CREATE TABLE holders (name text COLLATE "C");
        CREATE UNIQUE INDEX ON holders (fold(name)); INSERT INTO holders VALUES ('Émile');
        CREATE TYPE person AS (name text COLLATE "C"); CREATE TABLE persons (person person);
        CREATE UNIQUE INDEX ON persons (lower((person).name)); INSERT INTO persons VALUES (ROW('Émile'))""")
    restart_nodes(group, NEW_EXECUTABLE)
    execute_sql(group.connect(), DEFINITION)
    for stage in ("before the finalization", "after it"):
        check_equal(f"equal key {stage}", try_sql(group.connect(), "INSERT INTO holders VALUES ('ÉMILE')"), "23505")
        check_equal(f"former key {stage}", try_sql(group.connect(), "INSERT INTO holders VALUES ('émile')"), "23505")
        upsert = "INSERT INTO persons VALUES (ROW('Émile')) ON CONFLICT (lower((person).name)) DO NOTHING"
        check_equal(f"upsert of a field {stage}", try_sql(group.connect(), upsert), 0)
        finalize_upgrade(group)
    execute_sql(group.connect(), DEFINITION)
    check_equal("equal key after the new definition", try_sql(group.connect(), "INSERT INTO holders VALUES ('ÉMILE')"), "23505")
    check_equal("former key after the new definition", try_sql(group.connect(), "INSERT INTO holders VALUES ('émile')"), 1)
exit_with_result()
