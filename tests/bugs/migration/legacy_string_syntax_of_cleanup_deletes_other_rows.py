r"""A split from PostgreSQL has the filter `code LIKE 'eu\_%'`. The cleanup script runs in a session with standard_conforming_strings = off,
and `migrate` has run with the default. The script succeeds, and deletes the only copy of the row 'eur1', which has never moved.

Promise: O131, O132 (the script deletes the moved rows).
Cause: the script has the filter's text in a PL/pgSQL body, and sets client_encoding but not that option. --control keeps the default.
"""
from migration_support import IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE accounts (code text PRIMARY KEY, balance int)")
    source.execute_sql("INSERT INTO accounts VALUES ('eu_1', 100), ('eur1', 100), ('us_1', 100)")
    run_migrate("start", source, target, "--existing-schema", "--table", r"accounts WHERE (code LIKE 'eu\_%')")
    run_migrate("cutover", source, target)
    operator = Database(source.server, options=f"-c standard_conforming_strings={'on' if IS_CONTROL else 'off'}")
    result = operator.run_script(run_migrate("finish", source, target).stdout)
    assert result.returncode == 0, result.stderr
    check_equal("rows of the target", target.execute_sql("SELECT code FROM accounts"), [("eu_1",)])
    check_equal("rows that stay", source.execute_sql("SELECT code FROM accounts ORDER BY 1"), [("eur1",), ("us_1",)])
exit_with_result()
