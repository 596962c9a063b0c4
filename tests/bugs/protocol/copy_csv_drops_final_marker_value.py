r"""CSV COPY drops a last row whose value is \. and which has no line end. PostgreSQL 15 loads it.

Cause: CopyReader::ReadRow takes the line for the end-of-data marker, which in CSV needs a line end.
--control quotes the value. --postgresql runs the trigger on PostgreSQL.
"""
import contextlib
import sys

from audit_support import check_equal, exit_with_result
from servers import PostgresServer, Session, TallyServer

with contextlib.ExitStack() as stack:
    if "--postgresql" in sys.argv:
        session = Session(stack.enter_context(PostgresServer(5544)).create_database("tallydb"))
    else:
        session = Session(stack.enter_context(TallyServer(5600)).dsn)
    session.execute("CREATE TABLE patterns (pattern text)")
    last_line = '"\\."' if "--control" in sys.argv else "\\."
    result = session.execute("COPY patterns FROM STDIN (FORMAT csv)", copy_data="a\n" + last_line)
    check_equal("command tag", result.sqlstate or result.tag, "COPY 2")
    check_equal("rows", session.execute("SELECT pattern FROM patterns ORDER BY 1").rows, [("\\.",), ("a",)])
exit_with_result()
