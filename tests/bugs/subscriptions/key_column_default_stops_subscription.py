"""The key of a table of PostgreSQL 15 has a generated column. The source gives the key's other column a default, and then updates a row.
The subscription stops with 55000, although no name has changed. The proposed index on the sent key columns cannot be created.

Promise: a subscription applies the changes (S141). docs/logical-replication.md states the refusal for a column that "has changed".
Cause: FetchUnsentKey treats each recent pg_attribute row as a rename, also after SET DEFAULT, SET STATISTICS or a GRANT on the column.
--control omits SET DEFAULT.
"""
from migration_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply

with open_postgresql() as source, open_group() as target:
    source.execute_sql("""CREATE TABLE wallets (id int, name text, balance int, name_key text GENERATED ALWAYS AS (lower(name)) STORED,
        PRIMARY KEY (id, name_key)); INSERT INTO wallets VALUES (1, 'Ann', 1), (1, 'Bob', 2), (2, 'Eve', 3);
        CREATE PUBLICATION wallets FOR TABLE wallets""")
    target.execute_sql("CREATE TABLE wallets (id int, name text, balance int)")
    assert create_subscription(target, source) == "streaming"
    if not IS_CONTROL:
        source.execute_sql("ALTER TABLE wallets ALTER id SET DEFAULT 0")
    source.execute_sql("UPDATE wallets SET balance = 4 WHERE id = 2")
    check_equal("state of the subscription", wait_for_apply(target, source), ("streaming", None))
exit_with_result()
