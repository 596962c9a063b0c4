# flags: long
"""A table has an ordinary index on a SQL function. A report on the PostgreSQL 15 follower has read it in a transaction that is still open.
The cutover fails after 3 attempts of a second, whatever its --timeout is, although one superuser owns the table and applies the changes.

Promise: O128; "--timeout limits each wait" and "A rebuild has no timeout" (docs/migration.md).
Cause: RefreshExpression uses RunTableScripts, with kFenceLockTimeout. --control omits the index.
"""
import threading

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_group() as source, open_postgresql() as target:
    source.execute_sql(f"""CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -$1';
        CREATE TABLE debts (id int PRIMARY KEY, amount int); {"" if IS_CONTROL else "CREATE INDEX ON debts (negate(amount))"}""")
    run_migrate("start", source, target)
    with target.connect(autocommit=False) as reader:
        reader.execute("SELECT count(*) FROM debts")
        timer = threading.Timer(10, reader.commit)
        timer.start()
        check_equal("exit code of the cutover", try_migrate("cutover", source, target, "--timeout", "60").returncode, 0)
        timer.join()
exit_with_result()
