# flags: long
"""One cancel request fails a block twice, so EXCEPTION WHEN query_canceled cannot complete its handler.

Trigger: the request arrives during a loop over array elements. Cause: StatementWaiter::PollInterrupts returns
the cancellation without consuming it, so the handler's first statement fails with 57014 too.
--control cancels pg_sleep instead.
"""
import sys
import threading

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

QUERY = "pg_sleep(60)" if "--control" in sys.argv else """
    count(*) FROM generate_series(1, 1000000) n WHERE array_position(identifiers, -n) IS NULL"""

with open_database(15600) as connect:
    connection = connect()
    execute_sql(connection, "CREATE TABLE canceled_jobs (id int PRIMARY KEY)")
    for job_id in range(3):
        timer = threading.Timer(0.7, connection.cancel)
        timer.start()
        result = try_sql(connection, f"""
            DO $$ DECLARE identifiers int[] := ARRAY(SELECT generate_series(1, 10000));
            BEGIN PERFORM {QUERY};
            EXCEPTION WHEN query_canceled THEN INSERT INTO canceled_jobs VALUES ({job_id}); END $$""")
        timer.join()
        check_equal(f"result of the block with job_id={job_id}", result, -1)
    check_equal("rows of the handlers", execute_sql(connection, "SELECT count(*) FROM canceled_jobs"), [(3,)])
exit_with_result()
