"""Two tables can have one name in the change stream, so a role without privileges on a table can change a consumer's copy of it.

Table::FormatStreamName in src/sql/catalog/catalog.cc does not quote the name of a table in `public`. So public."wallet.accounts"
prints as wallet.accounts, and public.pg_catalog as the pg_catalog of schema changes. --control uses another name."""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_for_stream
from backup_support import IS_CONTROL, replay_lines, start_follower

with open_group(15600, 1) as group:
    connection = group.connect()
    path = start_follower(group, "stream")
    execute_sql(connection, """CREATE SCHEMA wallet; CREATE TABLE wallet.accounts (id int PRIMARY KEY, balance bigint);
                               INSERT INTO wallet.accounts VALUES (1, 10); CREATE ROLE analyst; GRANT CREATE ON SCHEMA public TO analyst""")
    name = "scratch" if IS_CONTROL else '"wallet.accounts"'
    execute_sql(connection, "SET ROLE analyst")
    check_equal("the role's update of wallet.accounts", try_sql(connection, "UPDATE wallet.accounts SET balance = 1000000"), "42501")
    try_sql(connection, f"CREATE TABLE {name} (id int PRIMARY KEY, balance bigint); INSERT INTO {name} VALUES (1, 1000000)")
    execute_sql(connection, "RESET ROLE")
    check_equal("consumer's copy of wallet.accounts", replay_lines(wait_for_stream(connection, path)).get_tables()["wallet.accounts"], [("1", "10")])
exit_with_result()
