# flags: long 0.4.0
"""A superuser's table of release 0.4.0 has 1,000 partitions, and an index that casts to a domain. After the upgrade, each unrelated CREATE TABLE
or TRUNCATE of an ordinary role takes many times as long.

Cause: CheckCanChangeIndexDomains computes two bindings for each such index at every DDL, without yielding, even if no type, routine or view
has changed. --control runs the DDL as the superuser.
"""
import contextlib
import os
import signal
import time

import psycopg2

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb


def measure_ddl_seconds(node):
    with contextlib.closing(psycopg2.connect(host=node.host, port=node.sql_port, user="application", password="application-password",
                                             dbname="tallydb", gssencmode="disable")) as connection:
        connection.autocommit = True
        start_time = time.monotonic()
        for _ in range(10):
            connection.cursor().execute("CREATE TABLE notes ()")
            connection.cursor().execute("DROP TABLE notes")
        return (time.monotonic() - start_time) / 20


with open_operated_group() as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    group.execute_sql(f"""CREATE USER application {"SUPERUSER" if IS_CONTROL else ""} PASSWORD 'application-password'; GRANT CREATE ON SCHEMA public TO application;
        CREATE FUNCTION is_email(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN strpos($1, '@') > 0; END $$;
        CREATE DOMAIN email AS text CHECK (is_email(VALUE));
        CREATE TABLE letters (id int, sender text) PARTITION BY LIST (id); CREATE INDEX ON letters (lower(sender::email));
        CREATE TABLE senders (address text); CREATE INDEX ON senders (is_email(address))""")
    group.execute_sql(";".join(f"CREATE TABLE letters_{index} PARTITION OF letters FOR VALUES IN ({index})" for index in range(1000)))
    old_seconds = measure_ddl_seconds(node)
    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    group.connect().close()
    run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
    new_seconds = measure_ddl_seconds(node)
    exit_with_verdict(new_seconds > 5 * old_seconds + 0.02 and f"DDL takes {new_seconds:.3f} s instead of {old_seconds:.3f} s")
