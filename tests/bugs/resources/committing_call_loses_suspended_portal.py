"""A CALL that commits, executed with a row limit of 1, fails on the next Execute with 34000 and loses its last transaction (S1, S50).

Cause: the procedure's COMMIT calls PortalTable::CloseBeforeCommit, which marks the running portal of the CALL as orphaned.
ProtocolSession::Execute (src/sql/session/protocol_session.cc) then closes it although it has sent PortalSuspended.
--control omits the COMMIT, and --postgresql runs the messages on PostgreSQL.
"""
import contextlib
import sys

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from followup_support import IS_CONTROL
from protocol_support import ProtocolClient, SYNC, encode_bind, encode_execute, encode_parse
from servers import PostgresServer

with contextlib.ExitStack() as stack:
    if "--postgresql" in sys.argv:
        connection = psycopg2.connect(stack.enter_context(PostgresServer(15700)).create_database("tallydb"))
        connection.autocommit = True
    else:
        connection = stack.enter_context(open_group(15600, 1)).connect()
    execute_sql(connection, f"""CREATE TABLE steps (id int);
        CREATE PROCEDURE run_steps(INOUT step_count int) LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO steps VALUES (1); {'' if IS_CONTROL else 'COMMIT;'} INSERT INTO steps VALUES (2); step_count := 2; END $$""")
    reply = ProtocolClient(connection).exchange_messages(
        encode_parse("CALL run_steps(NULL)"), encode_bind(), encode_execute(row_limit=1), encode_execute(row_limit=1), SYNC)
    check_equal("result of both Execute messages", reply.get_result(), [("2",)])
    check_equal("committed rows", execute_sql(connection, "SELECT id FROM steps ORDER BY id"), [(1,), (2,)])
exit_with_result()
