"""Runs a streaming standby of a PostgreSQL side, and promotes it at the address of its primary."""
import shutil

from migration_support import wait_until
from restore_support import run_program

OPTIONS = "-h 127.0.0.1 -k '' -c wal_level=logical -c timezone=UTC -c max_prepared_transactions=100 -c wal_retrieve_retry_interval=100ms"


def start_standby(database):
    run_program(database, "pg_basebackup", "-c", "fast", "-N", "-R", "-D", "standby", "-d", database.connection_string)
    run_program(database, "pg_ctl", "-D", "standby", "--log", "standby.log", "start", "-o", f"-p {database.server.port + 1} {OPTIONS}")


def promote_standby(database):
    """A planned switchover, which loses no commit."""
    directory = database.server.directory
    assert wait_until(lambda: database.execute_sql("SELECT 1 FROM pg_stat_replication WHERE application_name = 'walreceiver' AND state = 'streaming'"))
    run_program(database, "pg_ctl", "-D", "data", "stop", "--mode", "fast")
    run_program(database, "pg_ctl", "-D", "standby", "promote")
    run_program(database, "pg_ctl", "-D", "standby", "stop", "--mode", "fast")
    shutil.rmtree(directory / "data")
    (directory / "standby").rename(directory / "data")
    run_program(database, "pg_ctl", "-D", directory / "data", "--log", "server.log", "start", "-o", f"-p {database.server.port} {OPTIONS}")
