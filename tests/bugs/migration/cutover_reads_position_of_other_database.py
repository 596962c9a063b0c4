# flags: long
"""A cutover to PostgreSQL exits with 0 and loses acknowledged commits if another database of that server has a migration
of the same name, such as the default one. A group has one database, so a server with two databases needs two migrations.

Promise: O128, O130 (a cutover waits for the source's last commit; the old side has every later write).
Cause: MigrationSide::WaitForPosition (src/cli/migration_side.cc) selects pg_stat_subscription by `subname` alone, but that
view lists the subscriptions of every database. The other subscription follows another group, whose LSN is higher, so both
waits of SynchronizeTarget return at once, and ReverseDirection drops the subscription with its backlog.
CheckSubscription has the same omission. --control gives the first migration another --name.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

SCHEMA = "CREATE TABLE transfers (id bigint PRIMARY KEY, amount bigint NOT NULL, memo text); CREATE INDEX ON transfers (memo)"

with open_postgresql() as server, open_group() as first_group, open_group() as second_group:
    first_database, second_database = server.create_database("cards"), server.create_database("wallets")
    for database, group, arguments in [(first_database, first_group, ["--name", "cards"] if IS_CONTROL else []),
                                       (second_database, second_group, [])]:
        database.execute_sql(SCHEMA)
        run_migrate("start", database, group, *arguments)
        run_migrate("cutover", database, group, *arguments)
    # The first group has been in use for longer, so its log is longer.
    with first_group.connect() as connection:
        for index in range(3000):
            connection.execute(f"INSERT INTO transfers VALUES ({index}, 1)")
    # PostgreSQL applies this batch job more slowly than the group commits it.
    with second_group.connect() as connection:
        for index in range(20):
            connection.execute(f"INSERT INTO transfers SELECT id, 1, md5(id::text) "
                               f"FROM generate_series({index * 30000 + 1}, {(index + 1) * 30000}) id")
        connection.execute("INSERT INTO transfers VALUES (0, 1)")
    expected_count = second_group.execute_sql("SELECT count(*) FROM transfers")
    if try_migrate("cutover", second_group, second_database, "--timeout", "120").returncode == 0:
        check_equal("rows in PostgreSQL after the return", second_database.execute_sql("SELECT count(*) FROM transfers"),
                    expected_count)
exit_with_result()
