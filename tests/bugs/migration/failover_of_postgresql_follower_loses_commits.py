# flags: long
"""The old side is a PostgreSQL primary with a synchronous standby, and follows the group after the cutover. The standby restarts, the
primary fails meanwhile, and the standby is promoted, which loses no commit of a PostgreSQL client. The return then exits with 0 without
the payments that the group has acknowledged during that restart. The same holds for a PostgreSQL target before the first cutover.

Promise: `cutover` exits with 0 only if the target has every acknowledged write; "Each step can be repeated after an interruption or a
failover" (O123); the old side has every later write (O130). The manual excludes only a failover of PostgreSQL as the active side.
Cause: FormatSubscriptionCreation (src/cli/migration_replication.cc) leaves the subscription's synchronous_commit off, so the follower
confirms changes that its standby lacks. The promoted standby requests an earlier position, and the stream silently starts at the slot's
confirmed position. GetDatabaseId and the table versions omit the timeline, so the cutover compares no table.
--control lets the standby catch up before the failure.
"""
import contextlib
import shutil
import subprocess
import time

from migration_support import (IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate,
                               wait_until)
from support.postgresql_server import PostgresqlServer


def control_server(database, *arguments):
    directory = database.server.directory
    subprocess.run([database.bin_directory / "pg_ctl", "-D", directory / "data", "--wait", "--log", directory / "server.log", *arguments],
                   user="nobody", cwd=directory, check=True, stdout=subprocess.DEVNULL)


def start_standby(standby):
    control_server(standby, "start", "-o", f"-p {standby.server.port} -h 127.0.0.1 -k '' -c wal_level=logical -c timezone=UTC "
                   "-c max_prepared_transactions=100 -c cluster_name=standby")


def count_payments(side):
    return side.execute_sql("SELECT count(*) FROM payments")[0][0]


with open_postgresql() as primary, open_group() as group, contextlib.closing(PostgresqlServer()) as standby_server:
    standby = Database(standby_server)
    shutil.chown(standby_server.directory, "nobody")
    subprocess.run([primary.bin_directory / "pg_basebackup", "-R", "-c", "fast", "-N", "-D", standby_server.directory / "data",
                    "-d", primary.connection_string], user="nobody", cwd=standby_server.directory, check=True)
    start_standby(standby)
    primary.execute_sql("ALTER SYSTEM SET synchronous_standby_names = 'standby'")
    primary.execute_sql("SELECT pg_reload_conf()")
    assert wait_until(lambda: primary.execute_sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    primary.execute_sql("CREATE TABLE payments (id bigserial PRIMARY KEY, amount int)")
    run_migrate("start", primary, group)
    run_migrate("cutover", primary, group)
    group.execute_sql("INSERT INTO payments (amount) VALUES (1)")
    assert wait_until(lambda: count_payments(standby) == 1)

    control_server(standby, "stop")
    for _ in range(10):
        group.execute_sql("INSERT INTO payments (amount) VALUES (1)")
        time.sleep(0.3)
    if IS_CONTROL:
        start_standby(standby)
        assert wait_until(lambda: count_payments(standby) == 11)
    control_server(primary, "stop", "--mode", "immediate")
    if not IS_CONTROL:
        start_standby(standby)
    control_server(standby, "promote")

    if try_migrate("cutover", group, standby).returncode == 0:
        check_equal("payments after the return", count_payments(standby), 11)
exit_with_result()
