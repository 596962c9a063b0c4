# flags: open long
"""A table without a key has more rows than one transaction may lock, which is 107 million by default; this script lowers the limit. Its copy
fails with 54000 and disables the subscription. A split into a table that already has rows is also copied in one transaction.

Promise: O124, S157 (any other table is copied in one transaction). The manual lists no such limit for a copy.
Cause: ApplySession::BeginTransaction (src/sql/session/apply/apply_session.cc) removes the limit of the write set, but not that of the locked
rows, which follows the same setting. --control keeps the default limit.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, try_migrate

with open_group() as source, open_group(max_transaction_size_mb=2048 if IS_CONTROL else 8) as target:
    source.execute_sql("""CREATE TABLE history (amount int); ALTER TABLE history REPLICA IDENTITY FULL;
        INSERT INTO history SELECT generate_series(1, 600000)""")
    check_equal("exit code of start", try_migrate("start", source, target).returncode, 0)
exit_with_result()
