r"""A split from PostgreSQL has the filter `code ~ '^eu\d'`, and default settings. After the cutover, an ordinary role's session with
standard_conforming_strings = off updates a moved row on the fenced source.

Promise: O129 (at most one side accepts writes).
Cause: FormatFenceFunction puts the filter's text into a PL/pgSQL body, which each writer parses with its own setting. --control keeps the default.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE accounts (code text PRIMARY KEY, balance int); CREATE ROLE clerk; GRANT ALL ON accounts TO clerk")
    source.execute_sql("INSERT INTO accounts VALUES ('eu1', 100), ('us1', 100)")
    run_migrate("start", source, target, "--existing-schema", "--table", r"""accounts WHERE (code COLLATE "C" ~ '^eu\d')""")
    run_migrate("cutover", source, target)
    result = source.try_sql(f"""SET ROLE clerk; SET standard_conforming_strings = {"on" if IS_CONTROL else "off"};
        UPDATE accounts SET balance = 70 WHERE code = 'eu1'""")
    check_equal("SQLSTATE of a write on the fenced side", str(result)[:5], "25006")
exit_with_result()
