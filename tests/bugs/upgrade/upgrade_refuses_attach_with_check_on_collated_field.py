# flags: open long 0.4.0
"""After an upgrade from 0.4.0, ATTACH PARTITION refuses a table with an identical CHECK on a field with COLLATE "C", and duplicates an index.

Promise: docs/upgrading.md (at version 4, every feature works).
Cause: TypeCoercer::UsesFieldCollations records kVersion5 for each read of such a field, even if no operation uses the collation.
SelectConversionRules then stores 4 or 5, the parent has 2, and ATTACH compares the rules.
--control restarts with release 0.4.0.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

COLUMNS = "(month int, payee party, CONSTRAINT has_name CHECK ((payee).name <> ''))"

with open_release_group(os.environ["TALLYDB_0_4_0"], 23000) as group:
    execute_sql(group.connect(), f"""CREATE TYPE party AS (name text COLLATE "C");
        CREATE TABLE payments {COLUMNS} PARTITION BY LIST (month)""")
    restart_nodes(group, os.environ["TALLYDB_0_4_0"] if IS_CONTROL else NEW_EXECUTABLE)
    execute_sql(group.connect(), f"CREATE TABLE january {COLUMNS}")
    result = try_sql(group.connect(), "ALTER TABLE payments ATTACH PARTITION january FOR VALUES IN (1)")
    check_equal(f"ATTACH PARTITION fails ({result=})", isinstance(result, str), False)
exit_with_result()
