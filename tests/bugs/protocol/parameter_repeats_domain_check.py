"""The domain of a parameter is checked at Bind, and again at each evaluation. PostgreSQL checks it only at Bind.

So a check with a side effect runs twice, and one that reads the target table refuses the statement's second row.
Cause: a reference to the parameter repeats the check of CheckParameterDomains (src/sql/session/protocol_session.cc).
--control uses checks that have no side effect and read no table. --postgresql runs the trigger on PostgreSQL.
"""
import contextlib
import sys

from audit_support import check_equal, exit_with_result
from servers import PostgresServer, Session, TallyServer

is_control = "--control" in sys.argv
with contextlib.ExitStack() as stack:
    if "--postgresql" in sys.argv:
        session = Session(stack.enter_context(PostgresServer(5544)).create_database("tallydb"))
    else:
        session = Session(stack.enter_context(TallyServer(5600)).dsn)
    result = session.execute(f"""
        CREATE TABLE checks (id int);
        CREATE TABLE postings (payment_id int, amount int);
        CREATE FUNCTION record_check(int) RETURNS bool LANGUAGE sql AS 'INSERT INTO checks VALUES ($1) RETURNING true';
        CREATE FUNCTION is_unused(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 NOT IN (SELECT payment_id FROM postings)';
        CREATE DOMAIN recorded_id AS int CHECK ({"VALUE > 0" if is_control else "record_check(VALUE)"});
        CREATE DOMAIN unused_id AS int CHECK ({"VALUE > 0" if is_control else "is_unused(VALUE)"});
        PREPARE select_id (recorded_id) AS SELECT $1;
        PREPARE insert_postings (unused_id) AS INSERT INTO postings SELECT $1, amount FROM unnest(ARRAY[-5, 5]) amount""")
    assert not result.sqlstate, result
    for name in [b"select_id", b"insert_postings"]:
        check_equal(f"SQLSTATE of {name.decode()}", session.connection.exec_prepared(name, [b"1"]).error_field(ord("C")), None)
    check_equal("recorded checks", session.execute("TABLE checks").rows, [] if is_control else [("1",)])
exit_with_result()
