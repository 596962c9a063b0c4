"""Creates and observes the subscription `s` of the publication `capture`."""

from psycopg.conninfo import make_conninfo

from support.waiting import wait_until


def execute_sql(server, statement, **options):
    with server.connect(**options) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else None


def create_subscription(target, source, clause="", **options):
    connection_string = make_conninfo(**source.get_connection_options())
    statement = f"CREATE SUBSCRIPTION s CONNECTION $${connection_string}$$ PUBLICATION capture {clause}"
    execute_sql(target, statement, **options)


def wait_for_state(target, state):
    """Returns the error code and the message."""
    query = f"SELECT error_code, error_message FROM tallydb_subscriptions WHERE state = '{state}'"
    return wait_until(lambda: execute_sql(target, query), f"state={state}", timeout_seconds=30)[0]


def assert_tables_become_equal(target, source, *table_names, timeout_seconds=30):
    [(lsn,)] = execute_sql(source, "SELECT pg_current_wal_flush_lsn()::text")
    query = f"""SELECT error_message FROM tallydb_subscriptions
                WHERE state = 'failed' OR state = 'streaming' AND applied_lsn >= '{lsn}'"""
    errors = wait_until(lambda: execute_sql(target, query), f"lsn={lsn}", timeout_seconds)
    assert errors == [(None,)], errors
    for name in table_names:
        query = f"SELECT r::text FROM {name} r ORDER BY 1"
        assert execute_sql(target, query) == execute_sql(source, query)
