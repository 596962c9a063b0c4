# flags: long 0.1.0 0.2.0
"""After a direct upgrade, ATTACH PARTITION refuses a table of 0.1.0 whose CHECK has the text of the parent's.

Trigger: the CHECK has `upper` of anything but a column, whose rules are the same in both tables.
Cause: ConvertVersion1Table starts the stored text with kVersion1Prefix, which no catalog function prints,
and ATTACH PARTITION compares the stored texts. --control upgrades to release 0.2.0 instead.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import (IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, open_release_group, restart_nodes,
                             run_executable)

COLUMNS = "(day date, currency text CONSTRAINT is_uppercase CHECK (currency = upper(btrim(currency))))"
executable = os.environ["TALLYDB_0_2_0"] if IS_CONTROL else NEW_EXECUTABLE

with open_release_group(OLD_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), f"CREATE TABLE old_postings {COLUMNS}")
    restart_nodes(group, executable)
    run_executable(executable, "upgrade", "finalize", "--dir", group.directory)
    execute_sql(group.connect(), f"CREATE TABLE postings {COLUMNS} PARTITION BY RANGE (day)")
    statement = "ALTER TABLE postings ATTACH PARTITION old_postings DEFAULT; SELECT count(*) FROM postings"
    check_equal(statement, try_sql(group.connect(), statement), [(0,)])
exit_with_result()
