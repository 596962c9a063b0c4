# flags: long
"""An EXCEPTION WHEN query_canceled handler fails with the statement_timeout that it has caught.

The expired deadline remains in effect, so the next clock check in the handler raises 57014 again.
PostgreSQL raises the timeout once. --control runs on PostgreSQL.
"""
import sys

from audit_support import check_equal, exit_with_result
from servers import PostgresServer, Session, TallyServer

IS_CONTROL = "--control" in sys.argv

with (PostgresServer if IS_CONTROL else TallyServer)(24500) as server:
    session = Session(server.create_database("tallydb") if IS_CONTROL else server.dsn)
    session.execute("CREATE TABLE canceled_jobs (id int)")
    result = session.execute("""SET LOCAL statement_timeout = 100;
        DO $$ BEGIN PERFORM pg_sleep(5);
        EXCEPTION WHEN query_canceled THEN
            INSERT INTO canceled_jobs SELECT generate_series(1, 2000);
        END $$""")
    check_equal("SQLSTATE of the block", result.sqlstate, "")
    rows = session.execute("SELECT count(*) FROM canceled_jobs").rows
    check_equal("row count of the handler", rows, [("2000",)])
exit_with_result()
