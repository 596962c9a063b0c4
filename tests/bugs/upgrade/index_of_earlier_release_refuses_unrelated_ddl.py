# flags: long 0.4.0
"""After the upgrade from 0.4.0, ADD VALUE and REVOKE by the object's owner fail with 42501, if another role's index has a function with an
EXCEPTION clause that uses the object. Neither adds code.

Promise: the owner runs REVOKE (S27); upgrading.md refuses only changes of the functions or their callees, and new domain constraints.
Cause: RebindIndex takes every changed digest for new code. --control stays on release 0.4.0.
"""
import contextlib
import os
import signal

import psycopg2

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

STATEMENTS = ["ALTER TYPE status ADD VALUE 'void'", "REVOKE EXECUTE ON FUNCTION parse_status FROM PUBLIC"]

with open_operated_group() as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    group.execute_sql("""CREATE USER application PASSWORD 'application-password'; CREATE ROLE finance; GRANT CREATE ON SCHEMA public TO application, finance;
        SET ROLE application; CREATE TYPE public.status AS ENUM ('open');
        CREATE FUNCTION public.parse_status(text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1::public.status IS NOT NULL';
        CREATE FUNCTION public.is_status(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.parse_status($1); EXCEPTION WHEN OTHERS THEN RETURN false; END';
        SET ROLE finance; CREATE TABLE invoices (status text); CREATE INDEX ON invoices (is_status(status)); RESET ROLE""")
    if not IS_CONTROL:
        node.stop_server(signal.SIGTERM)
        node.executable = EXECUTABLE
        node.start_server()
        group.connect().close()
        run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
    failures = []
    with contextlib.closing(psycopg2.connect(host=node.host, port=node.sql_port, user="application", password="application-password",
                                             dbname="tallydb", gssencmode="disable")) as connection:
        connection.autocommit = True
        for statement in STATEMENTS:
            try:
                connection.cursor().execute(statement)
            except psycopg2.Error as error:
                failures.append(f"{statement}: {error.diag.message_primary}")
    exit_with_verdict("\n".join(failures))
